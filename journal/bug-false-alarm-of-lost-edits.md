# Lost edits were reported where none was lost

Status: open. It was found too late to try a fix.

## How it showed

In the [audit](../docs/audit.md)'s profile `rot`, all five nodes reported lost edits after rot in several stores behind a cut, and the backup exited with 3.
No list lacked an edit. In one such run, the token of every edit that a harmed node had acknowledged within 6 s of the rot was tried, and none got `session_lost`.

The alarm lasts until `accept-loss`. Meanwhile an operator cannot tell it from a real loss.

## Cause

A checkpoint names the lists with unspread edits only for its own node's edits. So a replica that loses a row takes it for one that may have had
any stored edit of another node which no sound peer has yet (`note_missing_edits` in `repair/object.rs`).
That note names no list, so it stays when the edit turns up in another. This is the cautious side of [the fix for backups that hid a loss](bug-backup-hides-a-known-loss.md).

That is read from the code, and fits the story below. The audit's runs were not traced to it, and in one of them only one of the two harmed nodes was cut off before the rot.

## Fix

None yet. Checkpoints could name the lists with other nodes' unspread edits too.

## Test

`known_issue_a_backup_falls_short_though_rot_in_two_cut_off_stores_has_spared_every_edit` in `crates/sim/tests/bugs/holes.rs`.

## Cost

None, since nothing has changed.
