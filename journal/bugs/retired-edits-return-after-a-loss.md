# Removed and retired edits came back when a loss was accepted

Status: fixed. One case cannot be decided from what the disks hold, and was open until [it became a dispute](../removed-item-on-an-old-disk.md).

## How it showed

Every replica had lost its base, but one had a row of a list from after an item's removal was collected and its origin retired.
Another ran on a whole old disk that still had the item. After `accept-loss` the item was back. In another run, a counter
counted retired edits again, from an object that a replica had fetched long before and now found behind a hole in its log.

## Cause

An object does not name the origins that it has retired; the shard's progress, in the base, stands for them. Two guards make up
for its loss. One looked only at rows beneath holes, not at whole copies. The other looked only at salvaged changes, not at
salvaged objects.

## Fix

A node that has lost a base reads the older one beneath it, and keeps that progress in its log and its new base until the repair ends. An edit in a
copy from before a retirement passes for retired if that progress covers it. An edit that was made since is not covered, and stays.

A salvaged object with an edit that may be retired is no longer merged whole. Its edits are weighed one by one.

**Left open at the time:** if the row is whole and every base that its node has written since that edit has rotted, and no other replica is up to date, the edit is
kept. So a removed item can come back with `accept-loss`. These two histories leave the same bytes on every disk:

1. East takes "add eggs", and its disk is copied. The add spreads, is removed and collected, and its origin is retired.
2. East takes "add eggs" behind a cut, its disk is copied, and is then lost. Another origin adds and removes something, and is retired.

In both, west's row is then empty and has one retirement, the bases rot, and east starts on the copy. After the first the eggs must go. After the second they
are an acknowledged edit with a whole copy, and must stay. Losing an edit is the worse mistake.

Refusing the list instead would not help. It already answers `behind` until `accept-loss`, which is the operator's word to go on with the best that is left.

Only a row that named its retired origins could tell, and it would grow with every restart, which is what retiring is there to stop. A filter of fixed size
fills up, and would then drop new edits.

## Test

`a_removed_item_does_not_come_back_from_a_whole_old_disk_when_a_loss_is_accepted` and
`a_removed_item_does_not_come_back_from_an_old_disk_though_the_log_forgets_what_was_retired` in `crates/sim/tests/bugs/holes.rs`, and
`an_edit_that_may_be_retired_is_not_salvaged_from_a_fetched_object_after_a_loss` in `crates/replica/src/disk/salvage.rs`.
Where no rule can decide, the item is now [disputed](../removed-item-on-an-old-disk.md).

## Cost

One more scan at a start that finds a base lost, a new record in the log and a new field in the base. Older ones are read as before.
