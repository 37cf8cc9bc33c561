# A shard waited for an operator after its logs rotted soon after a move

Status: fixed.

## How it showed

On `23ca281`, `trellis-sim --seed 111 --with ageing,log-holes,moves` does not settle. All five replicas of one shard wait
for `accept-loss`, though every entry has a whole copy.

## Cause

Two logs had holes that nothing follows. A third had a hole from before its node got the seat, so it replayed only as far as the last tenant's time.
The node took the seat for a new one and threw away what it knew of the hole. It then counted as empty, though its last note told how far it had come.

## Fix

If the map says that the move is over, the node keeps what it knows of the hole, as one that has lost its checkpoint already did.

That first let a copy from an earlier tenancy pass for a disk of this one, if it had a hole too. Beside two empty disks, a claim got a second winner.
So a record behind the hole must now name the present tenancy.

## Test

`a_shard_whose_seats_moved_as_its_logs_rotted_goes_on_by_itself` and `a_log_from_an_earlier_tenancy_is_no_sounder_for_having_a_hole`, in `crates/sim/tests/bugs/moving.rs`.

## Cost

If holes have taken every such record too, the disk still counts as empty.
