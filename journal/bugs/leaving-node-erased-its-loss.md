# A node that left took its knowledge of a loss with it

Status: fixed. Such a node can still wait for every region before it leaves.

## How it showed

Found in a test of the operator's tools. A node took edits behind a cut, and rot took 46 of them from its log. It was then removed. `trellis status` showed nothing, and a backup exited with 0.

## Cause

A node hands a shard over, and erases it, once a majority has its edits. It did not wait to find out whether a gap in its log was a loss, nor for the others to hear of one.

## Fix

`has_handed_over` now waits for both. A second test showed that a node with a full disk then never left, since it could not note the loss. Without a seat it now notes it in memory, and its peers store it.
At first it also waited for every region, and its waiting shards then held up a dead node's replacement. It now goes by a majority and all others in reach.
A third test killed the peers just after the hand-over, when the loss was only in their memory. They now store it at once, and count only when they have.

## What is open

If a list in the gap has a later edit, that edit is salvaged only once every seat has answered, and the node stays until then. That is older than this fix, and loses nothing. No fix was tried.

## Test

`tests/cases/operators-23-leaving-node-erases-its-known-loss`, also with `ABSENT=1`, and `operators-25-full-node-with-a-gap-never-leaves` and `operators-26-handed-over-loss-is-only-in-memory`.
`operators-28-gap-with-a-later-edit-waits-for-every-region` is expected to fail.

## Cost

A node that leaves with such a gap, while a region is out of reach, reports that edits may be lost even if that region has them. That then takes `accept-loss`.
