# Short ways for the common edit

## The problem

On [the slice](yardstick.md) an edit took 22 µs at its origin and 6 at each of four peers, and collection took another 14 for each
edit. That was 15 of the 49 µs a call that do not shrink with load. The aims were 7 at the origin and 1 at a peer. **Both are missed.**
Collection fell to about a third.

Every row went through the whole rule: second copies, waits, sums, masks and carried decreases. Nearly no row has any of those.

## The floor

A merge must read a place in the shard's table, a slot of ten cache lines, and the list's rows. Half of the rows are walked to
find the item, and the other half move to make room, so with 1.5 KB of them that is 35 lines on three pages. At
65 ns for a prefetched 512 bytes, the floor is 0.3 µs. On the busy machine the prefetches alone took 1 µs a merge.

## How it was measured

- *Instructions* are those of `scripts/profile instructions`, split by function with `callgrind_annotate`. They are exact.
  The `quick` profile inlines less than a release does, so it overstates what small functions cost.
- *Time* is from one run of `scripts/profile work` against an earlier one, on four cores of a machine with a load of 50.
  Other work had changed the build too. Rows that nobody had touched came out up to a fifth higher in the later run.

| µs for a call of the mix | Before | After changes 1 to 7 |
|---|---|---|
| Collection | 3.37 | 1.19 |
| Edit at its origin | 5.18 | 4.68 |
| Edit at the peers: merging | 3.60 | 2.96 |
| Edit at the peers: decoding and prefetching | 2.15 | 1.87 |

## Each change

No stored or sent byte has changed, so all of this works in any format.

| | Instructions for a call of the mix | Before | After |
|---|---|---|---|
| 1 | **Collecting.** A pile of plain rows is copied, marked or dropped without a count (`items/collect/plain.rs`). A block's rows close up in one pass | 8,185 | 2,975 |
| 2 | **Merging.** A plain row that comes after all its item's is appended (`items/plain.rs`). The walk to the item compares one word of each name | 7,124 | 3,830 |
| 3 | **Taking an edit.** No search for the list's own fields if it has none, and a binding that is only a vector is written directly | 1,959 | 1,186 |
| 4 | **Prefetching.** A plain loop, where a chain of iterators had taken more instructions than the requests | 3,163 | 1,406 |
| 5 | **Agreeing on an entry.** The same for the walk over a short pile | 2,161 | 1,567 |
| 6 | **Encoding.** A change is encoded once at its origin, and logged everywhere as those bytes | 1,091 | 557 |
| 7 | The outline, below | | |
| 8 | **Decoding.** A change is read without `serde` | 1,083 | 812 |
| | All, with cheaper tokens too | 42,897 | 28,761 |

Each row is the inclusive count of its own function. A quicker reading of varints is a part of rows 1, 2, 3 and 5, and was not counted alone.
So a merge in the lattice takes 3,100 instructions where it took 5,800, and a collection 87,000 where it took 238,000.

A *plain* row is an add, decrease, set or remove whose binding says only what it saw. In the fixed run every edit was plain, and 338 of 78,469 piles needed the general pass.

**The short ways restate a little of the rule,** as `summary_after` already did. So debug builds run the general way too, and
compare the bytes. The lattice's searches and every seed then hold one against the other. A merge is not compared once its list remembers
over 16 KiB of ids, since that would make tests of a million ids quadratic.

**The outline** (`items/settled.rs`) is 24 bytes in the object. With it an edit reads neither what is settled, nor the list of ids, nor that list's last entry:
three blocks, of which two were not prefetched. Instructions do not show that gain, and it was not timed alone.

## What failed, and wrong guesses

- **That fewer instructions would give as much less time.** A merge lost nearly half of its instructions and about a fifth of its time. The rest is
  waiting for memory, growing the list's block, and two dozen small checks that each find a cold line of the shard.
- **A searcher for a new id's eight bytes** (`memmem`), in place of a search for its highest byte: 1,230 instructions against 680. It was not timed.
  "Search for an id by its highest byte again" removes it.
- The first short merge took a decrease whose other copy was in the pile, and so left out the row that a checkout
  carries for it. The comparison found that in the 21st history. Now whatever does not come after all its pile's rows takes the general way.
- The first outline was worked out anew on each use once a checkout had dropped it, which walks all the list's writers. Now only an edit does that, once.

## Not built

- **Rarer collections.** A pass waits until a quarter of a list's young rows have aged. Waiting for half would give a third as many passes, each
  over more rows, and a busy list would keep about 28% more young rows (worked out). Each merge and each read walks those. At most 0.6 µs is left to gain.
- **A path at the origin that skips the gate.** Its checks take about 0.25 µs a call, and the shard's flag is often reset by a peer's message in the same turn.
- **A smaller slot.** A merge reads some field in nearly every line of it, so sorting the fields would save about three lines of 35.
- **Rows that are appended in the order of their arrival.** A merge would touch two lines of the list, and not 25. But every read, entry and checkpoint would
  first have to sort them in. That is the way to 1 µs, and it is as much work as keeping changes as bytes for lists that are not in use.
