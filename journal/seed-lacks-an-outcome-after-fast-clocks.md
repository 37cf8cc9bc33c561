# Seed 132002408: a replica lacks an outcome

The simulator found it, in 1 of 6,000 seeds. It replays on `4ac56871` with `--seed 132002408 --messages`.
It is only partly traced, and has no story and no fix.

## What the trace shows

- All six clocks are 13.9 hours ahead from the start until 96 s.
- The outcome is at position 2 of `cold13`, and dates from 10 s. No client sent its id. It follows a claim for one second,
  so it seems to be that claim's end, with an id that the leader made from its fast clock.
- n4 logged the entry at 10.05 s. At 122 s, n0 has the outcome and n4 does not.
- Outcomes live 12 s in this seed, and are stored 60 s longer. So this one could be dropped from about 82 s.
- `demand_equal_outcomes` judges an outcome's age by the true time. By that, this id is still in the future.

## The likely cause, not confirmed

n4 dropped the outcome as expired, and the clocks were set right before n0 did. The simulator's demand would then be wrong.
The drop itself was not observed. To confirm it, check that n4's forgotten times include 1800050066422.

No client repeats this id. Whether a client's id in the same state is refused at n4, as it should be, was not tested.
