# Long lists: writing what changed

## The problem

An edit or a brief claim on a list of 25,000 items may cost twice what it costs on a list of 12. In bytes written, edits cost
6 times as much and claims 7 to 11 times. Such a list is about 900 kB. Each checkpoint wrote it whole. That doubled its shard's
file, so the store then wrote it once more. The benchmark was kind, at 100 edits a second for each list: at one a second, it was 347 times.

## The options

An edit on a short list writes about 125 bytes at each replica, nearly all to the log, so that is the allowance. The store
rewrote a file when it had grown by a quarter, so whatever is appended is written about five times. Only the last option was
built. The others were worked out, for 3,000 edits to random items between two checkpoints.

| | Appended for an edit | With rewrites | |
|---|---|---|---|
| The whole list | 290 bytes | 650, measured | |
| Pieces of 4 KiB, if changed | 290 | 650 | The edits hit every piece |
| Pieces of 256 bytes | 170 | 450 | And 3,500 rows to read for one list |
| A rare base, and one row with all that has changed since | 140 | 400 | That row is written again each time |
| A base, and a chain of changed items | 46, and 46 for new bases | 450 | The store's rewrites cannot fold the chain |
| **Patches of bytes, which the store folds** | 30, measured | 100, measured | |

The lattice's difference looked like the natural patch, but it is `merged − agreed`. What changed since a checkpoint also takes in
agreements, steps, folds, retirements and objects adopted from peers. Every type would have needed a second kind of difference.

## The choice

The store does it, and nothing above it knows (`storage/src/store/patch.rs`). When an object of 16 KiB or more is written, the store
reads what it has, and appends a patch if that is less than half the size. A get or a scan applies the patches. Merging young runs
composes them, so a read never meets more than a dozen. A rewrite, which copies the row anyway, leaves it whole again.
What a patch adds to its row is not counted as garbage.

- A patch is made from the stored value, in the shard's turn to write. So it cannot be made on the wrong base.
- It commits like any row, so there is no new moment at which to crash.
- Catch-ups, backups, digests and moves read whole rows, as before. None of their code changed.
- Small rows are the same bytes as before. An old folder is simply one without patches. The format is now 2, which older builds refuse.

## What it gave

Long against short, on 8 quiet cores, old and new in turn ([report](reports/long-lists.json)):

| `trellis-compare long-list` | Edit, bytes | Claim, bytes | Edit, CPU | Claim, CPU |
|---|---|---|---|---|
| Before (`d20684c`) | 5.8, 5.7, 5.9 | 7.0, 7.7, 9.4 | 1.5, 1.1, 1.6 | 1.4, 0.8, 1.2 |
| With patches (`cae468e`) | 1.3, 1.3, 1.3 | **2.2**, 1.97, **2.01** | 1.1, 1.2, 1.6 | 1.0, 0.9, 1.3 |
| The same, `--periods 10`, on a busy machine | 1.8 | 1.1 | | |
| **`--periods 10`, with paced rewrites too (`dafb6ef`)** | 1.8, 1.8, 1.8 | 1.2, 1.3, 1.1 | 1.3, 1.3, 1.1 | 1.1, 1.3, 0.9 |
| Before, `--scale 0.01 --periods 2`, on a busy machine | 347 | 337 | | |
| With patches, at that scale | 1.06 | 0.85 | 1.0 | 1.0 |

One period of checkpoints is too short to be fair. It misses the rewrites that the edits will cause, and charges some of them to
the claims that come next. Ten periods take both in.

## A claim's CPU

Earlier runs had a claim on a long list take up to 520 µs more. That did not repeat. In five pairs of runs of the old code, on quiet cores, it took from
110 µs less to 190 more, while the short list alone ranged from 530 to 940. Most of that is threads waking, and it varies from run to run.

Profiles are steadier. For one claim at five replicas, at 20 claims a second for each list, the long list cost 44 µs more. Of those:

- Up to 10 µs are misses of the processor's cache on the way down the list's tree. That grows with the tree's depth.
- About 20 µs are its share of the checkpoints. Nothing on a claim's own path walks the list.
- The rest is spread thinly, and may be noise.

## What it still costs

**A checkpoint's CPU still follows the list.** It encodes a changed list whole, and the store reads and compares it: about 1.7 ms for
25,000 items, once in 30 s at each replica, and more after many edits. That is 0.006% of a core. But on a busy node, where a claim
takes 30 µs at a replica, a long list with fewer than two claims a second costs more than twice as much for each.
The cure would be for the list's tree to remember its changed leaves and make the patch itself. It was not built. A patch made in
memory can be made on the wrong base, and that would spoil a list without a sound.

A replica that is a turn behind still fetches the list whole, and logs it whole. A list under 16 KiB, about 450 items, is written whole.

## What failed

- **Trusting any block that matched.** Among rows that look alike, the patch jumped to the wrong row and back: 89 bytes for a change.
  Blocks that occur twice are now left out of the index, and it takes under 30.
- **The benchmark began too soon.** It metered edits from 8 s after filling the lists, so the first writing of each list was charged to
  them. That made no difference while every checkpoint wrote the list whole. With patches it showed as 2.6 times. It now waits 35 s.

## How we know that it is right

Property tests hold patches, composed in either order, to the values that they came from. The store's tests against a sorted map, through
crashes and damage, now include large rows that keep changing. The simulator's store keeps objects of any size as patches, with the same
code: 30,000 seeds were clean, with 4.3 million patched rows, and `--every-path` fails if there is none. It does not run the real store's
files. For that, a test on real processes kills all five nodes, wipes one, compares the replicas and restores a backup of a patched list.
A folder written by the old build was opened and patched by the new one, by hand.
