# A list's second accepted loss gave a second winner, or never ended

Status: fixed.

## How it showed

A list lost turns, and the loss was accepted. Later it lost turns again, and one replica that was behind had a whole row.
If a log still had a claim, `accept-loss` gave that up, and the item was won again. If the claim before it was in no log, the list took no claims until all nodes were restarted.
After repeated losses of most of every store, some lists answered `behind` for good, even after a restart.

## Cause

A replica begins no new lineage if a sound peer has just done so, since a second one would drop the turns that the first is taking.
It took any lineage above 0 for such a one, even that of the earlier loss. So it neither took the logged turns nor skipped the lost ones.

And if the best row was from before the earlier loss, or none was left, the list began that loss's lineage again. Entries and changes of the lost turns then were not old, and could wait for ever.

## Fix

A replica remembers when it began a lineage, and its answer to a repair says how long ago that was. The asker goes on in that lineage
only if it is younger than its own damage (`give_up_lost_turns` in `repair/object.rs`). Every seat is heard first, so the one that began it is too.

## A row from before the earlier loss

That left the random repeated losses stuck in 3 of 3 runs: a row from before the earlier loss begins that loss's lineage again, and its lists stay `behind`.
So `686590b` began each lineage beyond every turn that a log, a hold or a waiting change named, and all 4 runs passed. But a test then killed all nodes just after a first loss was accepted.
The rows were back in the old lineage, the next one skipped the claims that the logs had, and items got second winners. That is worse, so this part was undone.

Now a list first [takes every logged turn](lost-turn-takes-logged-claims.md), across gaps and lineages, and only then begins a lineage beyond all that are named. Both that and `disks-13` pass.

**Limits.** Both times are in memory only. If either replica restarts between the two repairs, or the asker notices its damage only after the lineage began, and no peer has the asker's entries,
the asker begins another lineage. As at a first loss, it takes the logged turns first. A claim that the list decides in the round trips between that and the spread of the new lineage could then be given up. That is from reading the code; no test has shown it.

## Test

`disks-11-second-loss-gives-up-a-logged-claim` and `disks-12-second-loss-never-ends` in `tests/cases`.
`disks-13-kill-just-after-an-accepted-loss` fails with the part that was undone.
`a_row_from_before_an_earlier_loss_does_not_begin_that_lineage_again` in `repair/object.rs` shows the second cause. No scripted cluster has shown it, only the random one.

The first case failed once with this fix, on a very busy machine, and then passed 15 times. The whole row had probably missed a turn of the leader's own,
which no log then kept: a later test got the same second winner that way in 4 of 4 runs, and found nothing else in 43. The case waits for that turn, and [another](lost-turn-takes-logged-claims.md) shows the bug.

## Cost

One more field in the answer to a repair, which makes wire version 7: nodes of version 6 do not talk to these. A name and a time stay in memory for each list that a replica has given up. No stored format changed.
