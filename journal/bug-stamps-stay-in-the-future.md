# A list's stamps stayed in the future after the clocks were put right

Status: open. Only the order of stamps across lists is wrong.

## How it showed

Found by a tester of the core. Three clocks of five were a year ahead for five seconds and one claim. Ten minutes after all agreed again,
that list's new stamps were still a year ahead of those of later outcomes on another list. One wrong clock of five does not do that.

## Cause

A stamp is the asker's voted time, or one more than the list's last stamp if that is higher (`step` in `replica/src/order/entry.rs`). Other lists never learn of it.
The audit cannot see this, since it does not compare stamps with real time after any change of a clock.

## Fix

None has been tried yet.

## Test

`known_issue_a_lists_stamps_stay_ahead_after_most_clocks_are_put_right` in `crates/sim/tests/bugs/ids.rs`.

## Cost

None.
