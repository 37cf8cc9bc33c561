# A full node never erased the shards that had left it

## How it showed

Another program's file filled a node's disk. The node was removed, and its shards moved, but it erased none of them, so
`node remove` never ended.

## Cause

Erasing a shard waited for its checkpoint, and queued behind those of other shards, which all waited for room. It also
writes a tombstone before it frees anything, and the map that lets the node go must be saved. The log keeps a margin
only against the node's own writes.

## Fix

Erasures have a thread of their own, and on a full disk wait for no checkpoint. The store drops the writes that an
erasure has overtaken.

For the map, the log and the tombstones, a node keeps a file of 4 MiB. It shrinks that in steps while it needs room to
let a shard go, and fills it again later. That file alone was tried first, and failed on a busy node, whose waiting
checkpoints were larger. A program that goes on taking every byte that is freed must still be stopped by hand.

## Test

`tests/cases/members-09-full-node-never-lets-go`, also with `BUSY=1`, and
`a_write_that_a_reset_has_overtaken_is_dropped` in `crates/storage`.

With the reserve alone, `BUSY=1` failed in two runs of three. `only_on_a_full_disk_is_a_copy_erased_while_its_checkpoint_is_unfinished`
in `crates/replica` does not depend on timing.

## Cost

4 MiB in each data folder, written once, and one more thread.
