# A repair waited for ever for a node that had lost its seat

Status: fixed.

## How it showed

In one seed of 600, a shard did not settle after a move. The heir had holes, and asked its predecessor for the names in them again and again.

## Cause

The search had chosen that node while it still had its seat. It leaves a silent peer only for another that has yet to answer, and all the others had.
The predecessor never answered, and is let go only once its heir has settled.

## Fix

A search stops waiting for a node that has no seat. Its answer would not have counted.

## Test

`a_search_does_not_wait_for_a_node_that_has_lost_its_seat` in `crates/replica/src/repair/names.rs`. The seed had been drawn anew by then, and was not rerun with the fix.

## Cost

None.
