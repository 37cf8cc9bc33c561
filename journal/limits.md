# Which known issues are limits

## The problem

Fifteen known issues were said to have no fix, each by a pair of histories that look alike to whoever must answer. To call a bug a limit hides it for good,
so each pair was reviewed for something that tells the two apart, or one answer that is right in both. The options below are reasoned, and none was built.

## What was weighed

| The issue | The best way out | Why not |
|---|---|---|
| A second winner after the leader's hole and two snapshots, or two empty disks and an heir's snapshot | Wait for `vouch` whenever the harmed and the restarted disks make a majority | That does end these two. But one bad log in a power cut then stops a shard, and three snapshots still fork it. [It has since been built](waiting-beside-one-harmed-disk.md) |
| `sync: all` misses a copied folder | A word from the operator after every new address | An image at the same address shows no sign |
| It misses a snapshot from before a move | Wait for every machine that ever had the seat, or take no edit after a start until a peer confirms the seat | The first never ends once a machine is scrapped. The second stops edits after any restart behind a cut |
| `session_lost` for an edit on the wire, or in a copy | Fence the old run's edits, or wait longer | A fence makes the answer true by destroying an acknowledged edit's last copy. No wait outlasts every cut |
| An unanswered edit is reported lost | Log that the answer has left | Before the answer, that record has the same gap. After it, a crash hides a true loss |
| Three regions wait for an entry that has died | Believe the restarted disk | In the twin, which is a story, one old disk gives a second winner |
| So does a shard with a hole, an empty disk and a restart | The same | That forks the twin too. It harms three disks of five, so this wait is a choice of safety over time, which no promise forces |
| New ids are refused after all clocks were ahead | Keep exactly the ids that expired early, or a filter of them | Nothing shows at the time that they are early, so that is every id for good. A filter of fixed size fills up. Numbered requests would do, but are another API |
| Stamps stay ahead after all clocks were | Let them fall back | They must rise along a list. The same was once said of *most* clocks, [wrongly](bugs/stamps-stay-in-the-future.md) |

Those eleven issues, and what is left of the stamps', are now in [the fault model](../docs/faults.md). Four were not moved with them:

- **Two bad sectors in a small file.** The pair holds only for a sole copy. With a sound peer the node could go on.
- **Three of old disks and retired edits.** They rest on what a row and a token can hold, so they were weighed again on the new lattice.

| The issue | The best way out | Result |
|---|---|---|
| A fresh token of an old disk is too old | Judge it by the edits that it lacks, and not by its age | Refuted: the new lattice does that, and `edits-32` passes |
| A removed item returns once every base has rotted | The row has a watermark of forgotten ids, so drop the old disk's edits from before it | An edit that never spread falls below it too, as soon as any later one is collected. That would lose an acknowledged edit. A limit |
| An old disk shows no list after a removal with a newer token | Compare the edit's place with the token's clock | A higher place proves that the token lacks it, but a lower one proves nothing, and a much newer token has the higher clock. To show the item or to hide it is wrong in one twin. Showing the list as it was before the removal would suit both, but only for readers without a later token, and it would hide every edit that this node has acknowledged since. A limit |

## The tests

Where a history is legal, its test now goes on to the recovery: the edit merges, the word ends the wait, the list takes claims again.
Four end in something that the checker rightly refuses: two second winners, a `behind` without a token, and a stamp that falls across lists.
The checker got no excuse for those. Their tests demand that very complaint.
