# A full node never erased the shards that had left it

## How it showed

Another program's file filled a node's disk. The node was removed, and its shards moved, but it erased none of them, so
`node remove` never ended.

## Cause

Erasing a shard waits for its checkpoint, and writes a tombstone before it frees anything. Both need room, and so does
the map that lets the node go. The log keeps a margin only against the node's own writes.

## Fix

A node keeps a file of 4 MiB. It shrinks that in steps while it cannot save the map, or is full and has a shard that it
has handed over, and fills it again once there is room.

This has a limit. An erasure still queues behind checkpoints, so if those that are waiting need more than the reserve,
or the other program takes all that is freed, an operator must make room. Nothing is lost meanwhile.

## Test

`tests/cases/members-09-full-node-never-lets-go`.

## Cost

4 MiB in each data folder, written once.
