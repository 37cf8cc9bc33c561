# A disk's own harm, and what it has heard of others'

## The problem

Of 40,000 seeds on `3192f28e`, 13 failed. [Two were wrong answers](what-an-entry-carries.md). Four of the others had one cause, and so had a seed of a later sweep:
one value meant both "I have lost something" and "I have heard of a loss". A sound node then refused `vouch`, or a read.

| Seed | What stood for both | Now |
|---|---|---|
| 150019961 | A checkpoint stored the end of all fragments, which include peers' entries. A start read that as its own hole | `OwnHole` is a type of its own |
| 150035416 | An heir pools its last tenant's sound log while there is no leader. Its peers took `has_fragments` for damage, for good | From format 6, progress can say that they are of sound logs |
| 150021800, 150031723 | Every replica reports its shard's lost lists, and counted them as its disk's | Only beside damage of its own |
| 160000717 | An heir could not tell how far its seat had come, which passed for a sign of an old disk in the node's other shards | It is none, if the seat was passed to these very files |

The first fix changed only the checkpoint. The type found five more places that had the pool's end for the disk's: an heir's promises, the note at a log's end,
the salvage of entries, the status, and the flag for builds of format 4. An heir also took any pool for "the last entry that the seat's log ever had".

The separate types alone did not end 160000717, as had been hoped. Its shard still waits for words, though none of its disks is harmed: a founder that was cut off before
its first entry hands its heir no proof that its empty log was whole.

## Lists that were called lost

In one run of the audit, two nodes reported four lists as `lost` while the other four replicas served each. That pages an operator towards `accept-loss`.
Replays did not show it. The suspected cause was right, and a story showed it at the first try:

1. A majority restarts beside a harmed disk, so the shard waits for `vouch`, with no leader.
2. A restart forgets how far the log is committed. So the peers have whole rows and whole logs, and are behind the damaged replica's mark.
3. After ten seconds they say so. If all are behind, the list counts as lost.

| Option | Verdict |
|---|---|
| The peer keeps silent while it awaits a word | It cannot tell that its own row is whole before it has read it. Five lost rows would go unreported |
| Hide the report while there is no leader | The old answers would still count for up to 8 s after the election |
| **The asker drops an answer that is whole and merely behind, while too few seats count for an election** | Chosen. So too for names and outcomes |

It is not dropped where only `accept-loss` can end the wait, since the report is what asks for that: beside holes in logs, or if a majority has forgotten.
The audit's own run was not repeated, so that it had this cause is an inference.

## The other seeds

| Seed | Cause | Fix |
|---|---|---|
| 150006643: a node could not start, and blamed the build | After a lost store a run wrote no `Continues`, so the next generation claimed to follow the wrong checkpoint. It took two more crashes | Such a run opens a generation first |
| 150018427: no claims for 200 s while a region was down | A checkpoint stored an acceptance just before the tick that would have ended it. A restart resumed it, and the leader waited for every seat | The checkpoint ends it first |
| 150025839: no claims for 19 s, with two regions away and one more link cut | Costs of leading travel only over direct links. Two replicas each ranked the other first, and split the votes four times | After a term without a leader, costs have no say. In 480 such elections p99 fell from 3.4 to 2.5 s, and the worst from 4.8 to 2.5 s |
| 150003570: nothing was retired | Incarnations have no order in the mesh. Relays handed round an ended one's "ailing" for four minutes | A relay's word of another incarnation counts only once the known one has stopped |
| 150100329 | The simulator's operator gave two rounds of words where three were due | It gives all |

The second and third have tests of one replica, and no story. For the second, a checkpoint and a crash were tried at over 40 moments after the election, and none showed the bug.

Three seeds were only slow, and are not fixed:

- **150002006, 150015997** settled 0.4 and 4.7 s late. After `accept-loss` each replica rejoins in its own time with a term from the clock, and each new term restarts the election.
- **150032201** decided a claim after 14 s of 10. Backlogs crossed a relay in pages of 600 bytes, at the simulator's tiny limits. It is only partly traced.

## The sweep after these fixes

Of 20,000 fresh seeds, on six commits from `31d654fa` to `a47bd104`, 14 failed. None was a fork or a loss, and none showed a wrong list or outcome. They reproduce on the commit in the first column, or on one close to it.

| Seed | What showed | Cause, as far as it is traced |
|---|---|---|
| 170000265, 170001361 (`c08b8630`) | A sound node refused a word | **Fixed.** A checkpoint forgot that rot had taken the base once the objects were back, though the log was not |
| 171002965 (`110236e5`) | A shard waited for words, and its last tenant called a list lost | **The report is fixed:** it was held back only at a seat. The wait is not: the heir needs a snapshot that only the rotted last tenant could give |
| 171002564 (`c08b8630`) | A shard waited for words, with no disk harmed | The rest of 160000717, above. It fails on `3192f28e` too |
| 171003006 (`110236e5`) | An item stayed disputed after several disks were swapped | The documented refusal, which the simulator's operator never ends. It fails on `3192f28e` too |
| 170001241 (`c08b8630`) | Claims took over 10 s | Backlogs crossed a relay in pages of 600 bytes, as in 150032201 |
| 170000346 (`31d654fa`), 171003204 (`110236e5`) | Claims took over 10 s, in a majority that was connected through one region | Not traced. In the first, the other links flapped and lost 60% |
| 172000218 (`c08b8630`) | `not_all_heard` in a healthy cluster | An erased list was fetched whole from four peers, in pages of 600 bytes and from one at a time. It fails on `3192f28e` too |
| 172005196 (`110236e5`) | `session_lost`, though a replica had the edit | Its only disk was put back while the request waited, and a third replica got the edit after it had answered. The check allows that only for the returned node itself |
| 171006244 (`110236e5`) | An accepted loss did not end | After a total loss, two refilling replicas never answered the leader's repair. Not traced further |
| 171006044 (`110236e5`) | A list got an entry every 2 s for ever | After an upgrade from format 5 and lost edits. Not traced further |
| 173000533 (`a47bd104`) | Idle replicas kept talking | Not traced |
| 171006654 (`1a2e0989`) | A needless `stale_token` | Not traced |

**Two of CI's own seeds stalled on `a47bd104`:** 401 and 2080. [One cause is fixed](flapping-ways-were-marked.md). In both, the leader is outside the majority that the simulator spares, and one member's claims take over 10 s.
In 2080 its link to the leader flaps and loses half the frames, and it takes no detour there, though its frames to two other peers get through. In 401 that link carries 500 bytes a second.
Both pass with the old order of candidates, but that also changes the run long before the fault.

The story of a leader whose lanes crawl began to fail with `behind`, because the list was in doubt while the choked region had its edits. In one telling each, formats 5 and 6 gave 31 and 29 such refusals,
so the story had passed by luck. Its claim is now `brief`, as the seeds' own probe is.

## Tests

`crates/sim/tests/bugs/others_harm.rs` has the stories, and `disks.rs` those of the start. Each names the planted mistake that it catches.
