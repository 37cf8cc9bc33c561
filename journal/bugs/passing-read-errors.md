# Read errors that passed made a node destroy intact data

Status: fixed. Errors in only a few pages, which the last section leaves open, have [a later fix](../unreadable-is-not-lost.md). Found in a test of ordered operations.

## How it showed

Every read of one node's folder failed with `EIO` for a second. No byte was harmed.

- At the start of a node that had taken adds behind a cut: the adds were gone for good, and a backup exited with 0.
- While such a node served: its lists answered `behind` for good.
- At the start of a lone node, once it had read the head of its log: every claim was won a second time, with no error in its log.

## Cause

The first `EIO` counted as a bad sector, and was read as zeros. The verdict then went to the disk: the log stepped over the "damage", or
overwrote it as a torn write, and the store rewrote its files with holes.

## Fix

Waiting cannot tell a bad sector from an outage, which may last any time. A control can (`storage/src/disk/doubt.rs`). A page counts as bad only
if it fails three more times, and before each of them the disk itself, not the kernel's cache, delivers a page nearby sixteen times. An outage
that spans two attempts also spans the controls between them. Without a control the error is one that stops the node.

Three siblings:

- One unreadable page in `tail` and one in the last frame still passed for a torn write. The node then refused to start. Since [each slot has two copies](last-write-damaged.md), it mends both, and refuses only if neither copy can be read.
- A small file that could not be read counted as one that says nothing, so a node could forget a loss that it had accepted. All are now read
  when the folder is opened, and a later read that fails is answered from memory.
- A failure to look up a file counted as its absence, when asking whether a folder has data and when copying shards that are to be given up.

## Test

`disks-08-passing-read-errors`, and `a_last_frame_that_cannot_be_read_does_not_pass_for_a_torn_write_if_the_tail_cannot_be_read_either`.
The last two siblings were found by reading. In `crates/storage/tests/folder.rs`, the last has `a_folder_is_not_taken_over_as_empty_while_its_files_cannot_be_looked_up` and
`a_shard_does_not_pass_for_absent_or_copied_while_it_cannot_be_looked_up`. The errors are injected above the kernel, so no test shows that a control bypasses its cache.
The simulated disk has only lasting read errors, and takes no controls.

## Cost

A hiccup of the disk stops the node. So does lasting damage that leaves a file of several pages, or more than 64 KiB in a row, unreadable; near
the ends of a file, more than 32 KiB. The node used to repair that from its peers, and now needs [an operator](../../docs/recovery.md#damage).
A bad sector is tried five times as often, which is slow on a disk that takes seconds to give up. Reads that succeed cost no more calls than before.

## What is open

Errors in a few pages, with the pages beside them readable, are just what bad sectors give, and nothing says whether they will pass. One such page is
mended from parity. More are reported as damage and repaired from peers, so what only this disk had is lost (`disks-08-passing-read-errors:stretch`).
The store keeps the old file as `*.damaged`, but does not read it again. To stop here too would make two bad sectors side by side a case for an operator.
A small file with no copy that alone cannot be read still counts as damaged.
Since [a lost slot of `log/tail` is reported](last-write-damaged.md), so does a log if both copies of a slot cannot be read during a start, as a test of that fix showed
(`disks-18-passing-read-errors-in-the-tail`). That fix stays, since the loss that it ended was silent.

An attack on the fix showed, on ext4, two ways in which two bad sectors stopped a node that used to repair them. One sector in the last frame and one in
`tail` no longer do (`bad_sectors_in_the_last_frame_and_the_tail_are_mended`).

The other stop is kept: the two sectors take both pages of a small shard's file (`disks-09-bad-sector-fails-a-write:small-file`). No control can end it for free.
Errors that hit just those two pages and will pass give the same answer to every read as two bad sectors. Whatever lets the node go on after the one, be it another shard's file as the control or a third page
of padding, also makes it give up the whole shard after the other, with the edits that only it has. That would trade a stop for lost data.
It would be safe only if the store took rows back from `*.damaged`, which is not built.
