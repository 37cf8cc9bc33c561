# A loss goes unreported if rot takes the edit's row, the base and the log

Status: open. No rule can report it without also reporting losses that are none.

## How it showed

It was read from the code, and a developer then showed it with a story. South takes an edit behind a cut. Rot takes that list's row, every version of the shard's base, and the whole log.
The edit's session gets `session_lost`, as it should. But `trellis status` reports nothing, and a backup passes for whole. If any one of the three is spared, the edit is either back or reported.

## Cause

The base counts the edit, and the log names its list. With both gone, south is left with the same disk as if it had never taken the edit, and no peer has heard of it. So it is with a disk that is emptied.

## Why it is not fixed

The one way to report it is to report every such damage. A disk that has rotted all over would then make each backup exit with 3 until `accept-loss`, though as a rule all its edits had spread.
An operator who empties that disk would get no alarm for the same loss.

A trace can be left: another row may have a later edit of the same origin. That is not looked for, since a row keeps only its last number of each origin, and so shows no gap.

## Test

In `crates/sim/tests/bugs/holes.rs`: `known_issue_a_loss_goes_unreported_if_rot_takes_the_row_the_base_and_the_log`.
`a_backup_is_whole_if_rot_takes_a_row_the_base_and_the_log_but_no_edit` is the same story without the edit.
