# A start trusted what a failed sync had left in memory

## How it showed

A sync of the log failed, and the node stopped, as it should. It was started again, clients repeated their edits, and
those were acknowledged. After a loss of power, 17 to 77 of 100 were gone on ext4.

## Cause

When a sync fails, Linux marks its pages clean and keeps them. The next start read the frame from memory and replayed
it, so each repeat found its edit "on disk". The start did sync the segment, but a sync writes no clean page.

The store had the same flaw in its catalog, and in the write that it adopts when a slot of the catalog is lost. Two
more were near it. A failed sync of the folder after a new catalog passed for a full disk, and commits then went to a
file without a name. And when two threads synced the catalog at once, only one of them was told of a failure.

## Fix

A start writes again whatever it relies on and does not know to have been synced: the last segment from the last
position that is known to be durable, the catalog's slots, and an adopted write. For the log it does so before reading,
since memory may drop those pages at any moment. It also syncs the data folder's names. The catalog's syncs take turns,
none succeeds after one has failed, and a failure after the rename stops the node.

## Test

`tests/cases/disks-01-failed-sync-is-forgotten` on real processes. In `crates/storage/tests`:
`a_frame_whose_sync_failed_is_durable_once_a_start_has_replayed_it`, `a_write_whose_sync_failed_is_durable_once_a_start_has_shown_it`,
`no_commit_succeeds_after_a_sync_of_the_catalog_has_failed`, and the log's random crashes, a fifth of which are now failed syncs.
Seeds with `failed-syncs` draw them too, and `a_repeat_that_is_acknowledged_after_a_failed_sync_survives_a_loss_of_power` is the story.
The failure after the rename and the sync of the data folder have no test of their own.

The simulated disk used to garble bytes that a write had left unchanged. The `Disk` trait never allowed that, and no
log that appends within a sector could survive it. It now garbles a sector only from its first changed byte to its last.
With parity, as on every real node, the log's random crashes still run on the harsher disk, since such a start writes no synced frame again.
The store does write synced bytes again: the catalog, and a shard's last write if its slot is lost. It relies on the trait's promise there.

## Cost

A start writes the rest of one segment again, which is about 32 MiB at most. Commits of different shards no longer overlap their
syncs of the catalog. Neither was timed. No format changes.
