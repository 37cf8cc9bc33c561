# Edits with names

2027-01-05

## The problem

A removal left nothing behind, a decrease was just a negative dot, and ids lived beside the object for 65 seconds. Three
faults followed, each on real processes:

- Milk 5; `change -1` in one region while another removed milk and added it again: no milk, ten times of ten.
- An increase cleared an item that it found at or below zero, so 5 ‖ (-3, +7) gave 12. One at a replica behind its session did
  not clear, and was swallowed.
- A repeat at a replica that had not heard of the first copy counted again if that copy was bought or removed first.

## The choice

Every edit is a row with a name, and a join is a union. The rules are in `crates/lattice/src/bag`, one to a file.

| Question | Chosen | Set aside, on paper |
|---|---|---|
| What does a decrease take from? | The increases that its replica names, newest first. Each part dies with its increase. | Capping it by the surviving increases that it saw. After 5, +1, -1, -1, -1 ‖ (checkout, add 2), each -1 would take the same +1, and the 2 would vanish. |
| And at a replica behind its session? | It goes *blind*: it shrinks by whatever it saw that is removed later. | Naming it as its past arrives. That needs the item's state as of each such decrease, recursively. |
| Where do removed rows live? | In a second table of the same object, which a view never walks. | A file for each shard in order of age. One entry could forget for all lists, but a list would no longer be one row to copy, repair and compare. |
| Who decides that all have passed an edit? | Each replica, for its whole shard, from the progress reports that flow anyway. | A fetch from all four peers for each list, as folding did. At the peak nearly every list that is edited has something to forget. |
| Which entry forgets? | Any, if the list has over 32 young rows or a checkout. Above 64 the leader makes one, [unless a claim is likely to](cpu-of-forgetting.md). | One for each list, which would add half as many entries again. |
| What does a fetch send? | The rows and checkouts that the asker lacks, unless a collection lies between them. While a region is away none does. | |

The price of riding on other entries is that an idle list keeps up to 64 rows until its next ordered operation.

An increase offers to forgive the decreases that it saw, which taken literally costs the square of an item's edits. `sum.rs`
keeps for each increase the stretch of decreases in doubt, and drops an offer once it gains nothing. A row that came after all its item's
others, as nearly every row does, needs no sum at all.

## What it costs

From `cargo run --release -p trellis-lattice --example costs 20000`, on one core of a machine with a load of 80 on 32 cores.
The bytes are exact, and the times are rough.

| | |
|---|---|
| Stored for each edit while nothing can be collected, at the peak's mix with names of 20 bytes | 28.8 bytes |
| So for each hour that a region is away at 300,000 edits a second, in each other region | 31 GB, worked out |
| One of 50,000 changes to one item, made by five replicas 15 rounds apart, around zero | 3.8 µs at each replica |
| Decoding that item | 95 ms |

**The whole server cost 23% more CPU than at `3d5162d`, where 5% was allowed**, until [later work](cpu-of-forgetting.md). Three runs of each in turn on 32 cores that ran
nothing else, `trellis bench scenarios/peak.toml --scale 0.03 --set 'lists.count = 4000000' --warm-up 68 --duration 15`: 62.0, 63.0
and 62.5 µs an operation before, and 80.9, 71.5 and 76.9 at `73f8cd7` less a few commits of that hour. An edit's p99 in the last
seconds went from about 5 ms to 6-8. The newer commit has other changes too, such as the scrub and digests, and its benchmark another
workload. An earlier comparison gave 15%, at `7bd0bb6`.

A twin, or a decrease that arrives after its writer's later increase, makes a tall item count itself anew, in time
proportional to its rows.

## What failed

- **Shortcuts that looked at unagreed rows.** A collection skipped an item with one row, but not at a replica that had a second,
  fresh one, and the two then kept different seals. The lattice's laws found it twice. A shortcut must go by agreed rows alone.
- **The shortcut for a row that came after all others.** By its writer's number a decrease knows a twin that its replica never
  saw. If a checkout had taken that twin, the shortcut counted a part that was dead, and two replicas differed. 20,000 random
  histories missed it, since none dropped its token; the simulator found it.
- **Waiting for a fold to be provably safe against concurrent increases.** An item that both sides of a cut had moved up and down
  near zero never folded. Once all its edits are old, comparing the quantity is enough.
- **A whole vector in each row.** An item that was added to in each of 260 lives took 70 to 90 KB. A retirement now stands for its
  origins, and a long vector is written as its difference from the last.
- **An item whose changes never pause was never summed.** Five sessions changed one item 200 times a second on real processes, and
  all 39,000 rows were still there after 195 s. The turn that all had passed was used up by asking whether an entry was worth making, so
  the entry itself had none. Behind that lay two more causes, for sessions that roam or whose edits overtake each other: a seal
  cut at one depth is not closed under what its edits saw, and some blind decrease has always seen a part of it. Now such edits are left
  out, and a blind decrease that saw enough to end with the sum is taken to have seen all of it. The item then stays at about 13,000 rows.
- **A number beside an id leapt over lower ones.** If the writer also named edits by number alone, a late one of those was taken for a repeat.
- **A token from after a retirement, at a replica from before it.** The token no longer named the retired origin, so an `only_seen`
  set of 3 over 5 showed 8 there until the retirement came. It took 300,000 histories to find. Such a token now covers all that
  the replica has agreed on, and an origin is retired only once every replica has agreed on its edits.

## How we know that it is right

`tests/lattice/specification.rs` says which quantities a set of edits allows, by trying every causal order. `histories.rs` holds
the real object against it after every move, with repeats, old tokens, empty disks, checkouts, collections, folds and retirements
interleaved, and demands that any two states with the same edits show the same. `HISTORIES=1000000` tries more than the usual 20,000.

## Known limits

Blind decreases, late copies, gaps and the size of a tall item [were changed afterwards](late-copies-and-gaps.md).

- An item at or below zero is kept until it is removed or bought. It counts towards the list's bytes, and no read or claim carries it.
- A fetch across a collection sends the whole object, with the last minute or two of removed rows.
- A collection counts a tall item several times over, on its shard's thread, about every eight seconds while the item is changed.
- The fold of an item keeps one dot for each life that changed it.
