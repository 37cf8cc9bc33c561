# A backup passed for whole over a known loss

## How it showed

Rot took 50 lists that had never left their node. They answered `behind`, and `trellis status` reported the loss. A backup
exited with 0, and said that it held all that was acknowledged.

## Cause

A backup compares the replicas' progress, and progress goes on counting an edit that is lost.

## Fix

No copy counts as whole while any replica knows of a loss that no operator has accepted. A replica that is still being
repaired also names the lists that only it had, so a backup that begins before the loss is known falls short too.
The backup is still taken, with all that is left, and exits with 3.

**Still open:** lost edits of a list that is otherwise whole do not show in a backup's exit code. Such a loss is never accepted, and its note
stays, so counting it would fail every later backup. The record of losses would first have to say which notes an operator has accepted.
`known_issue_a_backup_passes_for_whole_over_a_lost_edit_of_a_list_that_survives` shows it.

## Test

`tests/cases/disks-03-backup-hides-a-known-loss`, and `a_backup_is_not_whole_while_a_lost_list_awaits_the_operator` in
`crates/sim/tests/bugs/holes.rs`.

## Cost

The survey has a new field, so
`trellis backup` and the nodes must be of one build, as before.
