# A node that left took its knowledge of a loss with it

Status: fixed.

## How it showed

Found by a tester of the operator's tools. A node took edits behind a cut, and rot took 46 of them from its log. It was then removed. `trellis status` showed nothing, and a backup exited with 0.

## Cause

A node hands a shard over, and erases it, once a majority has its edits. It did not wait to find out whether a gap in its log was a loss, nor for the others to hear of one.

## Fix

`has_handed_over` now waits for both. A second tester showed that a node with a full disk then never left, since it could not note the loss. Without a seat it now notes it in memory, and its peers store it.

## Test

`tests/cases/operators-23-leaving-node-erases-its-known-loss`, also with `ABSENT=1`, and `operators-25-full-node-with-a-gap-never-leaves`.

## Cost

A node whose log has such a gap finishes leaving only when every region is up, since any of them may have the edits. `trellis node remove` waits as long.
Its waiting shards count among the 64 that may move to one node at a time, so they can hold up other moves to that node meanwhile.
