# A node that left took its knowledge of a loss with it

Status: fixed.

## How it showed

Found by a tester of the operator's tools. A node took edits behind a cut, and rot took 46 of them from its log. It was then removed. `trellis status` showed nothing, and a backup exited with 0.

## Cause

A node hands a shard over, and erases it, once a majority has its edits. It did not wait to find out whether a gap in its log was a loss, nor for the others to hear of one.

## Fix

`has_handed_over` now waits for both.

## Test

`tests/cases/operators-23-leaving-node-erases-its-known-loss`, also with `ABSENT=1`.

## Cost

A node whose log has such a gap finishes leaving only when every region is up, since any of them may have the edits. `trellis node remove` waits as long.
