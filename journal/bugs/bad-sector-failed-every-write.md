# One bad sector in the log stopped a node at every start

Status: fixed.

## How it showed

An attack on [the fix for passing read errors](passing-read-errors.md) ran a node on ext4, over a device of which one sector failed until it was written.
With that sector in `log/head`, `log/tail`, `log/last` or just beyond the log's end, the node stopped with an I/O error at each of five starts. Nothing was lost. Earlier builds did the same.

## Cause

To change part of a page, the kernel first reads it. That read failed, so the write did too, and never reached the sector that it would have healed.
The simulated disk lets every write succeed, and the case for read errors failed only reads.

## Fix

When a write of the log fails, each page that it begins but does not fill is put to the same test as for a read. One that is bad is filled up with zeros, and the write is made again
(`write_over_bad_sectors` in `storage/src/disk/doubt.rs`).

At first a page was zeroed also if the write began in its middle. A second test showed that this destroyed the confirmed edits before it, if the error would have passed.
Twice in one stripe, and before a kill, that lost 16 of 34 adds. Now the node stops there as it used to, and its next start mends that page from parity.

A review of that change found two such pages that no start mended, so that the node again stopped at every start. Both were shown on ext4.

- The log ends in the page, and parity cannot mend it, but no frame in it is needed any more. A start now goes on in a new segment if it cannot read that page.
- A spare ends in the page, and is to grow. Its contents mean nothing, so it now grows from the start of that page.

The second test also found that a bad sector in the store's catalog stopped a running node at its next checkpoint. The catalog is all in memory, and is now written to a new file when that happens.

## A running node

It still stopped if the page at the log's end went bad and had left the kernel's cache. It now writes that frame to a new segment, and leaves the page to the parity.
Writing the page from memory was not tried: it would write confirmed bytes again, on a disk that has just failed.
`a_log_that_has_left_a_bad_page_at_its_end_loses_nothing` tries every page.

## Test

`disks-09-bad-sector-fails-a-write`, which imitates the kernel. Both tests on ext4 pass too.
Its variant `passing` fails with the first form of the fix, and `catalog` without the last. In `crates/storage/tests/log.rs`:
`the_log_goes_on_though_it_ends_inside_a_bad_page_that_it_does_not_need` and `a_spare_grows_though_it_ends_inside_a_bad_page`.

## Cost

None for a write that succeeds. A start reads one more page.
