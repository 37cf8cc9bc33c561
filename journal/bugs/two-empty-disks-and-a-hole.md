# Two empty disks and a hole in a third gave a second winner

Status: fixed.

## How it showed

In a story, a claim reaches three of the five replicas and is answered. Two of those disks are emptied, and the claim's frames, the last in
its log, are erased from the third. With all five back, the shard ordered again with no operator, and a rival won the same item.

## Cause

The third log had lost two frames. The first was noticed. The last passed for a torn write, since no file `tail` proved that it had been synced.
So the log seemed to end where the spare copy of its last batch had been made, and that copy said that no entry was missing.

A real node has a tail, so there it would have taken the loss of that file too, or of its newer slot. The story's logs have none.

## Fix

Recovery notices whether a frame was begun after all that is known to be synced. If so, the spare copy is not the last batch, and is not shown.
If the log has new damage besides and there is no tail, that frame counts as a hole. Either way the replica says that it cannot tell how far it had come.

A last frame that leaves no trace, with no tail either, still makes an old disk that shows no sign of it.

## Test

`a_shard_stops_if_two_empty_disks_and_a_hole_take_a_claim_together` in `crates/sim/tests/bugs/logs.rs`, and
`a_last_frame_that_rots_with_others_is_a_hole_too_and_no_spare_copy_hides_it` in `crates/storage/tests/log.rs`.

## Cost

A write that really was torn, in a log that has a hole too, can make that log count as one that cannot tell. That matters only in a majority. No format changes.
