# One bad sector in the log stopped a node at every start

Status: fixed.

## How it showed

A tester who attacked [the fix for passing read errors](bug-passing-read-errors.md) ran a node on ext4, over a device of which one sector failed until it was written.
With that sector in `log/head`, `log/tail`, `log/last` or just beyond the log's end, the node stopped with an I/O error at each of five starts. Nothing was lost. Earlier builds did the same.

## Cause

To change part of a page, the kernel first reads it. That read failed, so the write did too, and never reached the sector that it would have healed.
The simulated disk lets every write succeed, and the case for read errors failed only reads.

## Fix

When a write of the log fails, each page that it covers in part is put to the same test as for a read. One that is bad is written whole, with zeros, and the write is made again
(`write_over_bad_sectors` in `storage/src/disk/doubt.rs`). Such a page was read as zeros anyway, and parity mends what it held.

## Test

`disks-09-bad-sector-fails-a-write`, which imitates the kernel. The tester's four runs on ext4 pass too.

## Cost

None for a write that succeeds. If the errors in that one page would have passed, its bytes are now left to parity, where the node used to stop.
