# A loss was reported during a slow refill

Status: fixed.

## How it showed

Three stores were ruined, a fourth had lost a list's row, and the fifth had the row but a hole in its log where the list's last claim was. While the three refilled
over a narrow link, the fourth reported the list as lost. Nothing was, and `accept-loss` would then have given up the claim.

## Cause

The replica with the whole row pieces its log together, and keeps silent towards damaged peers until those entries are committed. That takes a majority, and so one refill.
It kept silent for at most 20 s, since a refill may never end before a loss is accepted.

## Fix

A replica says in its progress whether it is copying a snapshot from a sound peer and has had a page or an object within a minute. The 20 s count from the last such word.

## Test

`no_loss_is_reported_while_a_majority_refills_however_long_that_takes` in `crates/sim/tests/bugs/logs.rs`.

## Cost

A true loss is reported, and given up, only once such a refill has ended or stalled. The progress message has a new field.
