# Lost edits were reported where none was lost

Status: fixed, but for what [a census](#a-census) cannot find.

## How it showed

In the [audit](../../docs/audit.md)'s profile `rot`, all five nodes reported lost edits after rot in several stores behind a cut, and the backup exited with 3.
No list lacked an edit. The alarm lasted until `accept-loss`, and an operator could not tell it from a real loss.

## Cause

[A checkpoint named the lists with unspread edits](backup-hides-a-known-loss.md), but only for its own node's edits, and only until one peer had them.
If that peer lost the same row, neither knew which lists had the edit. Each took the row for one that may have had it.

## Fix

A checkpoint names the lists of every stored edit, whoever made it, until *all* peers have it (`repair/unspread_edits.rs`). Any one sound copy
then either has an edit, or the edit is named. Three rules follow.

- An edit that is stored ahead of its stream is named too. Its list need not be stored again when the stream arrives, and a loss of it would be hidden.
  At first it still was, if the node restarted and its log lacked the names. A start now takes them from the checkpoint's own list of such edits.
- When the names are full, the oldest go. Otherwise a long absence of one region would leave no room for the edits that only this node has.
- A repair that lacks a named edit hears from every peer before it calls the edit lost.

**Where the names do not reach**, a repair still says that edits *may* be lost, since it cannot know: if no sound copy has come as far as some stored edit, and
that edit's node has since edited over 1,024 other lists of the shard (128, if another replica has those edits too), or the log with the names is damaged too.

A true loss [is still hidden if the base and the log are both lost](loss-without-a-trace.md). By reading, so is one whose record is of an earlier build and omits an edit that was stored ahead of its stream. That has no test.

**An edit that was never acknowledged** is reported too, if its node died between the sync and the answer, and rot then takes its only copy. No disk records whether an answer has left, so no fix is possible.
If it was its list's only edit, the list answers `behind` until `accept-loss`. The simulator found that with seed 31308 `--with operator,moves` on `e58ce6f`. Its operator accepts only losses of acknowledged edits, so that seed does not settle.
`limit_a_list_is_called_lost_if_rot_takes_its_only_edit_though_that_was_never_acknowledged` shows it.

## Attempts at what is open

Each was built, run against stories, and not kept.

- **Keeping every name.** The story with 1,400 lists then passes. But its names took 16,685 bytes, and each checkpoint logs them all again. A cut-off node would need memory and log for every list that it edits, without a bound.
  Any bounded record must in the end give the same answer for a list that was edited and one that was not, so it can only make the alarm rarer.
- **Ending the doubt when some list is seen to have the last edit in doubt**, for a log that is damaged too. That hid a true loss: the rotten row had the edit before that one, and the backup passed for whole. Nor did it end the alarm in the story below.
  A sound rule must find *every* edit in doubt in some row, and a row's progress has only its last number of each origin.

## An edit that waits for its row

The audit found this in `rot`, with seed 68103, [among other reports](salvaged-edits-out-of-order.md). It needs no damaged log, and only two lists.
A cut-off node restarts with rotten rows. Its log has an edit that no peer has, of one of those lists, so the edit waits for the repair. A checkpoint then counts the edit, but stores no list with it, and so names none.
Any other lost row may now have had it. If such a row is repaired before the edit has spread, a loss is noted.

**Tried, and not kept:** each checkpoint also names the lists of the edits that wait. The story then passes. But the name replaces that of the list's last *stored* edit, and keeps the list under repair until every region has answered.
It also ends the doubt about that origin's edits which the log had as fetched differences, and which a rotten row drops. That this hides no true loss was not shown.

**Chosen:** the repair keeps the exact dots of the edits that the log had for lost rows, and a doubt ends only if it consists of those. Each is in hand, so this hides no loss.
The dots are in memory. A restart gets back those that still wait, so one between the repairs of the two lists can still raise the alarm.
`no_edit_is_called_lost_if_a_checkpoint_passes_an_edit_that_waits_for_its_rotten_row` in `crates/sim/tests/bugs/holes.rs` is the test.

## A census

Where the names do not reach, a repair now looks for every dot in doubt in the rows that are left (`repair/census.rs`). A dot is of one list, so one that is found hides no loss.
It scans the shard once, and reads in the lists that have such edits. The repaired list serves meanwhile. Nothing is stored or logged, and a healthy shard pays nothing.

A list shows all its unagreed edits, and its last dot of each origin. So an earlier edit that a claim has agreed, an earlier empty change, or an edit in a very long list still raises the alarm.
So does a log that is lost to its end, since that may have had more edits.

## Test

In `crates/sim/tests/bugs/holes.rs`: `a_backup_is_whole_if_rot_in_two_cut_off_stores_has_spared_every_edit` and
`a_backup_is_whole_if_rot_in_four_stores_has_spared_an_edit_that_the_fifth_lacks`. The three that begin with `a_backup_is_not_whole_if_rot_takes` show that true losses are still told.
`edits_that_no_log_names_are_called_lost_only_if_no_row_has_them` shows both sides of the census.

## Cost

No format changed. While a region is away, each shard that has taken edits keeps up to 128 names for each origin in memory (at first 1,280, which is 5 million for 1,024 shards and four origins), and is checkpointed even
while it is quiet, with a log record of those names. Each checkpoint compares more dots with the peers' progress. Neither was measured.

A list that lacks a named edit after a lost base serves, but stays under repair until every region has answered.
