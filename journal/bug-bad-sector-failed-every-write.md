# One bad sector in the log stopped a node at every start

Status: fixed for a node that starts. A running node can still stop once, and is mended by its restart.

## How it showed

A tester who attacked [the fix for passing read errors](bug-passing-read-errors.md) ran a node on ext4, over a device of which one sector failed until it was written.
With that sector in `log/head`, `log/tail`, `log/last` or just beyond the log's end, the node stopped with an I/O error at each of five starts. Nothing was lost. Earlier builds did the same.

## Cause

To change part of a page, the kernel first reads it. That read failed, so the write did too, and never reached the sector that it would have healed.
The simulated disk lets every write succeed, and the case for read errors failed only reads.

## Fix

When a write of the log fails, each page that it begins but does not fill is put to the same test as for a read. One that is bad is filled up with zeros, and the write is made again
(`write_over_bad_sectors` in `storage/src/disk/doubt.rs`).

At first a page was zeroed also if the write began in its middle. A second tester showed that this destroyed the confirmed edits before it, if the error would have passed.
Twice in one stripe, and before a kill, that lost 16 of 34 adds. Now the node stops there as it used to, and its next start mends that page from parity.

## What is open

That tester also found that a bad sector in the store's catalog stops a running node at its next checkpoint. No fix has been tried. A restart mends it, and nothing is lost.

## Test

`disks-09-bad-sector-fails-a-write`, which imitates the kernel. Both testers' runs on ext4 pass too.
Its variant `passing` fails with the first form of the fix, and `catalog` is expected to fail.

## Cost

None for a write that succeeds.
