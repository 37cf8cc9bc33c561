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

## Test

`a_shard_whose_seats_moved_as_its_logs_rotted_goes_on_by_itself`, in `crates/sim/tests/bugs/moving.rs`.

## Cost

A copy of a disk from an earlier tenancy that also has a hole now passes for a damaged disk of this one. It is then one more old disk that shows no sign of it.
