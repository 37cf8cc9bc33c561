# A heal filled a disk that had room for all it fetched

Status: fixed

## How it showed

A node with 42 MiB of room beyond the log's reserve fetched a backlog that takes 34 MiB in its store. It refused 8 of 26
edits with `disk_full` meanwhile.

## Cause

A catch-up writes each list to the log, and a checkpoint copies it to the store up to 30 s later. Only a disk that was
already full brought checkpoints forward. [An earlier attempt](../disk-stalls.md) failed because the log was then kept for 65 s
whatever the store had, which is no longer so.

Lists that have been asked for still come, and the window counted lists. With 200 lists of 140 KB, one window was the whole backlog.

A rewrite of the store borrows room, which the log counts as free. The loan ended with the rewrite, though a reader may keep the old file open for longer.

## Fix

The log is *crowded* while it holds more than a quarter of the room that is left beyond its reserve. Shards then checkpoint
at once, and catch-ups ask for nothing more until that has freed the log.

A listing gives each list's size. The lists in flight, with all that waits for the log, may take an eighth of the room (`spread/window.rs`).
One list from each source is always allowed. A rewrite's loan ends when the old file is closed (`storage/src/store/room.rs`).

## Test

`a_window_counts_the_bytes_of_the_objects_in_hand`, and `the_room_of_a_rewritten_file_counts_as_borrowed_until_its_last_reader_is_done`.
On real processes, `tests/cases/disks-07-heal-fills-the-disk`, also with `:LISTS=200`, which failed in four runs of four.
With the window alone, `:LISTS=2000` failed in one run of 14. That the loan was to blame is inferred, and was not seen.

## Cost

None on a disk with over 32 GiB of room, and room for four times its log. On a fuller one, checkpoints are more frequent and a heal can take longer:
a list counts with its whole size, though only its new edits may be sent. With room for only a few seconds of ordinary traffic, a catch-up may wait until room is made.
Not measured under load. A list's outcomes are not counted, and a list must still fit twice. Each entry of a listing is about 2 bytes longer, and the version between nodes is now 6.
