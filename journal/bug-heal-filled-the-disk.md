# A heal filled a disk that had room for all it fetched

Status: open in part, for long lists

## How it showed

A node with 42 MiB of room beyond the log's reserve fetched a backlog that takes 34 MiB in its store. It refused 8 of 26
edits with `disk_full` meanwhile.

## Cause

A catch-up writes each list to the log, and a checkpoint copies it to the store up to 30 s later. Only a disk that was
already full brought checkpoints forward. [An earlier attempt](disk-stalls.md) failed because the log was then kept for 65 s
whatever the store had, which is no longer so.

## Fix

The log is *crowded* while it holds more than a quarter of the room that is left beyond its reserve. Shards then checkpoint
at once, and catch-ups ask for nothing more until that has freed the log.

## Test

`tests/cases/disks-07-heal-fills-the-disk`.

## Cost

None on a disk with room for four times its log. On a fuller one, checkpoints are more frequent and a heal takes longer.
With room for only a few seconds of ordinary traffic, a catch-up may wait until room is made. Not measured under load.
Lists that were already asked for still come, so there must be room for one window of them twice. With 2,000 lists of 14 KB
in place of the test's short ones, that is much of the backlog, and the same disk still filled in two runs of three.
With 200 lists of 140 KB (`LISTS=200`) it filled in four runs of four. A window that counts bytes, and not lists, has not been tried.
