# Widening the simulator's world

*4 January 2027*

**The problem.** 400,000 clean seeds had missed some thirty faults that real processes then showed. More seeds
would not have helped, because no seed could reach them. The store was a map in memory, so nothing in it could rot. The cluster map
was a restatement that moved one seat at a time and never beside a bad disk, and every node heard of it, even behind a cut. There were at most
five lists, all busy, so the next request repaired whatever a catch-up had missed. Clocks were wrong only in a minority. And every demand
came after the storm had ended, when anything recovers.

**The choice.** Use the real part wherever it has no I/O, and make each widening a named [feature](../crates/sim/src/feature.rs) that
some seeds draw and `--with` forces on all. [Testing](../docs/simulator.md#the-simulators-world) lists them.

- **The object store** now runs behind `SharedDisk`, a second trait beside the log's `Disk`. The log has one user and names its files. The store has
  many threads, which keep a file open after it is removed, so one trait for both would have put a lock around every read. Its sizes
  are a parameter, so that a few rows fill many sections. Its cache hashes with a fixed key: with a random one, whether a rotten page is
  read from the disk would differ between two runs of a seed.
- **The map, its moves and the folders' verdicts** are those of `crates/map`. The tasks that a node runs around them are asynchronous, and are
  restated in about 200 lines: reports that go stale, a controller that needs a majority, gossip only over links that are not cut.
- **Scenes** follow the storm, each with its own demand: a refill that must end while the disks or links stay slow, claims
  three seconds after a leap of the clocks, a restore. The stores are read in the end, and their outcomes compared.

## What it finds in the code as it was

Run on the protocol of `3d5162d`, with the new simulator. Each row forces the features that it names.

| Fault | With | Failed | As |
|---|---|---|---|
| Clocks that leap end all claims | `clock-leaps` | 240 of 300 | claims fail though the clocks are right |
| A node that restarts often never frees its log | `incarnations` | 54 of 60 | the same |
| Messages that outgrow a frame | those over 2,000 bytes dropped | 85 of 300 | no settling, no convergence |
| A change behind a delayed one stays on one replica | `cold-lists` | 44 of 300 | no convergence |
| Catch-ups that are given up on slow disks and links | `slow-refill` | 41 of 300 | a catch-up does not end |
| A list is stored with every origin of its shard | `incarnations` | 6 of 60 | 1,450 to 2,600 bytes for one item, against under 100 |
| Claims miss a replaced node's edits | `late-returns` | 15 of 300 | `claims_see_synced` |
| A replaced node's `remove` is lost | `late-returns` | 4 of 300 | `removals_hold` |
| A history is served without outcomes that are only in memory | `small-pages` | 6 of 300 | a replica lacks an outcome; also 1 of 1,000 plain seeds |
| A departing replica lists a shard that it has erased | `cold-lists,slow-scans,moves` | 3 of 500 | an entry skips a turn; no convergence |

The rows are matched to the faults by their symptoms, and by the failures ending with the fix; they were not each traced.
Rot, the operator's slips and the new kinds of edit were not run against the old code, since they need interfaces that came with their fixes.

## What it found that nobody had reported

| Bug | Rate | Kept as |
|---|---|---|
| Of three regions, one had an empty or an old disk, and another's seat moved. The new tenant took its bar from those two, and committed entries were lost. | 1 in 500 with `moves` | a story in `bugs/moving.rs` |
| A backup lacked a claim that had been answered, if the coordinator had since restarted or lost its disk | 1 in 400 with `backups` | two stories in `bugs/disks.rs` |
| A power loss in the write of a catalog's slot condemned the whole store | about 1 in 2,000 | the store's tests |
| A leap of one monotonic clock ended an edit's minute, and its repeat counted twice | 1 in 100 with `clock-leaps` | that feature |
| A start under wrong clocks gave `id_expired` to a young id | 8 in 300 with `clock-leaps` | `bugs/ids.rs` |
| A replaced node with a damaged log never handed over: it waited for itself, and for a turn that only Raft would bring | 1 in 300 with `rot` | a story in `bugs/disks.rs` |
| A leap of the uptime was taken for a link's first round trip, and timers that were set by it never fired | 2 in 3,000 | the mesh's tests |
| A minority that had lost a list took 1.5 s to refuse | 2 in 45,000 | a story in `bugs/disks.rs` |
| Damage to an unused slot of the catalog made a loss of a first write that a crash had cut short. Reading that code showed a worse case: a gap among the slots hid later writes. | 7 in 4,000 lone nodes with `rot` | the store's tests |
| A catch-up put outcomes in the store and not in the log. An older store under that log then passed for current, and lacked them. | 1 in 4,000 | a story in `bugs/disks.rs` |
| Two `set`s each waited for a lost edit. Each collection freed one and made the other wait again, an entry a second for ever. | 1 in 100,000 | the lattice's tests |

## Faults of the world itself

- A frame's time on a narrow link was fixed when it was sent, so one of 115 KB blocked a healed lane for four minutes.
  That was 4 seeds in 100,000. Now the queue is gone at most 10 s after the link is wide again.
- The log gave up 512 bytes around a simulated bad sector of 64, and so lost an edit that had been written beside it
  since (1 in 100,000). It now asks the disk how large a sector is.

## Wrong guesses

- **"Two dozen cold lists will find the change that stays on one replica."** 4,000 seeds did not. Nor did 4,000 more with a fault that opens one
  link to a cut-off node and then wipes it, half of them timed to the delayed change. Probably the next catch-up of the storm passed it on by chance. The same
  plot as the last thing that happens finds it in one seed of seven.
- **The first demand on a list's size measured the object,** and passed 60 seeds of the old code. The origins were in the row around it.
  A new demand is worth nothing until it has been seen to fail.
- **Thirty seconds to recover** is wrong when 800 outcomes travel one to a page. For a while that limit grew by a round trip for each outcome, in those seeds only. `1f52bbe` took that back.
- Six failures were the simulator's own: a controller that could not learn its own map, a new machine that bridged a cut, an operator who waited for
  a newcomer that waited for the operator, and the like. Each restated task is a place for those.

## Left alone

- With scans that take seconds and a list in use, each catch-up can end behind the live stream, so that another begins. `slow-refill` rarely fails on that.
- A lone node whose catalog is damaged in its first unused slot, and whose first write of a shard was cut short, reports that shard as lost.
  The same bytes are left if rot takes a used slot and the end of that write, so it cannot be sure, and refuses.
- A leader whose links carry 1 KB a second while its heartbeats pass keeps its shard, and the majority beside it cannot order. As with links that
  drop frames unseen, answers are checked but progress is not demanded.
- With three regions, a disk that is gone and a restart of another node need `vouch`. The simulated operator gives it after three seconds.
- A founder that loses its disk and its address before the first election leaves its shards unfounded. No seed does that.
