# Removed and retired edits came back when a loss was accepted

## How it showed

Every replica had lost its base, but one had a row of a list from after an item's removal was collected and its origin retired.
Another ran on a whole old disk that still had the item. After `accept-loss` the item was back. In another run, a counter
counted retired edits again, from an object that a replica had fetched long before and now found behind a hole in its log.

## Cause

An object does not name the origins that it has retired; the shard's progress, in the base, stands for them. Two guards make up
for its loss. One looked only at rows beneath holes, not at whole copies. The other looked only at salvaged changes, not at
salvaged objects.

## Fix

A node that has lost a base reads the older one beneath it, and keeps that progress in its log until the repair ends. An edit in a
copy from before a retirement passes for retired if that progress covers it. An edit that was made since is not covered, and stays.

A salvaged object with an edit that may be retired is no longer merged whole. Its edits are weighed one by one.

**Still open:** if no base of the row's time is left either, nothing tells a retired edit on an old disk from one that has never spread.
It is then kept, so a removed item can come back with `accept-loss`. Dropping it instead would lose acknowledged edits that have a whole copy.
`known_issue_a_removed_item_comes_back_from_an_old_disk_if_no_base_tells_what_was_retired` shows it.

## Test

`a_removed_item_does_not_come_back_from_a_whole_old_disk_when_a_loss_is_accepted` in `crates/sim/tests/bugs/holes.rs`, and
`an_edit_that_may_be_retired_is_not_salvaged_from_a_fetched_object_after_a_loss` in `crates/replica/src/disk/salvage.rs`.

## Cost

One more scan at a start that finds a base lost, and a new record in the log. Older logs are read as before.
