# A list's stamps stayed in the future after the clocks were put right

Status: open. One fix was tried, and made stamps fall along a list. Only the order of stamps across lists is wrong.

## How it showed

Found by a tester of the core. Three clocks of five were a year ahead for five seconds and one claim. Ten minutes after all agreed again,
that list's new stamps were still a year ahead of those of later outcomes on another list. One wrong clock of five does not do that.

## Cause

A stamp is the asker's voted time, or one more than the list's last stamp if that is higher (`step` in `replica/src/order/entry.rs`). Other lists never learn of it.
The audit cannot see this, since it does not compare stamps with real time after any change of a clock.

## Fix

None. An attempt let a stamp go back to the asker's time if the list's last was over an hour ahead of that. The two lists of the test were then in order, but the first list's stamps fell by a year.

No rule within one list can do better. Its stamp from the future has been told and never changes, so its later ones must be higher still.
Nor can that stamp be prevented, since most clocks being ahead looks just like the others being behind. What is left is to move every other list a year ahead too, before its next outcome.
Shards need share no node, so each claim would have to hear from all other shards, and would stop when one of those does. That was not built.

## Test

`known_issue_a_lists_stamps_stay_ahead_after_most_clocks_are_put_right` in `crates/sim/tests/bugs/ids.rs`.

## Cost

None.
