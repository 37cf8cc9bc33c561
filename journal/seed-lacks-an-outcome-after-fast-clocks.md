# Seed 132002408: a replica lacks an outcome

The simulator found it, in 1 of 6,000 seeds. It replays on `4ac56871` and `7b1b53bb`. The check was wrong, and the store was right.

## What happened

All six clocks were 13.9 hours ahead from the start until 96 s. At 10 s a claim ended, under an id that the leader made from its fast clock.
Outcomes lived 12 s in this seed, and are stored 60 s longer. n4 had dropped this one when the clocks were set right, and n0 had not.
`demand_equal_outcomes` judged its age by the true time, by which the id was still in the future.

n4's stored times of forgotten ids do include this one. No store can tell that all clocks are ahead, so the drop was right.

## The new check

A store may lack an outcome only if the simulator's own record says that all clocks were ahead through the end of its life, and that store has marked the id's time as forgotten.
A receipt has no such excuse. Those that have the outcome must still have the same.

## Test

`an_outcome_that_fast_clocks_have_outlived_does_not_run_again_once_they_are_right` does the same to clients' ids. Its first draft failed under the old check as the seed did.
One replica is down meanwhile, so it keeps one outcome that the others drop, and never gets another. Stores drop at their own pace, so a repeat gets the first answer or `id_expired`. Neither id runs again.
The checker of histories also goes by an id's date, and would object to that `id_expired`. It is left as it is, and the story judges those repeats by itself.
