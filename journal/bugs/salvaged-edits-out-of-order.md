# Edits that had been salvaged out of order looked like a gap

Status: fixed.

## How it showed

The [audit](../../docs/audit.md) found it in `rot`, with seed 68103: in three runs of three, all five nodes reported lost edits to a backup, though the record shows none.
That seed ran four times more, on a build that printed each loss as it was noted. One run reported nothing.

- In one, a node's log rotted, and 25 s later its store. It reported four gaps in three shards, and had salvaged every edit in them. That is this bug.
- In one, an edit was truly lost. A second hole in that log then brought two more reports, of edits that had been salvaged. That is this bug too.
- One met [another false alarm, which is open](false-alarm-of-lost-edits.md#an-edit-that-waits-for-its-row).

The first three runs printed nothing of the kind, so what they met is not known. In one of them the report was timed to a restart with only single rotten pages, 27 s after rot in a log and a store.
**That did not come again, and is not explained.** No log had a hole at that start, and no row was lost. The seven such restarts in the four later runs noted no loss.

## Cause

A start takes a leap in its own edits' numbers, among the records that it salvages, for a gap. But an edit that is salvaged is logged again when its list takes it, and that goes list by list: 24, 25, 28, 30, 26, 27, 29.
If a later start had to salvage those records, it saw gaps at 27 and 29. No peer's progress counts a salvaged edit, so they were noted as lost.

## Fix

Once the log is read, each gap moves back past the edits that the log does have (`narrow_gaps` in `disk/salvage.rs`). It ends only if the node's own progress, or a peer's, counts the edit that it has come to, or if there is none.
So every edit that a gap no longer stands for is either in the log or counted, and a gap never moves past an edit that the log lacks.

A false report can still come if the edit that the gap stops at was itself salvaged, and is no longer in the log. That is [the open bug](salvaged-edit-passed-for-lost.md).

**Tried first, and dropped:** closing a gap once the log had shown all the edits between its two records. That hid a true loss before the first of those records, [of which a rotten base had known](loss-without-a-trace.md#a-gap-that-only-the-base-knew).

## Test

In `crates/sim/tests/bugs/logs.rs`: `a_backup_is_whole_though_salvaged_edits_were_logged_out_of_order`.
`a_backup_is_not_whole_over_a_lost_edit_before_those_that_were_logged_out_of_order` is the story that failed with the first attempt.
In `disk/salvage.rs`: `a_gap_moves_back_to_the_last_edit_that_the_log_lacks`.

## Cost

No format changed. A start after damage keeps the number of each of its own salvaged edits in memory until the log is read.
