# A damaged new tenant and the node that it had replaced waited for each other

Status: fixed.

## How it showed

On `1bbe1f2`, `trellis-sim --seed 571` does not settle. A new tenant has holes in its store, and asks its seat's last tenant in vain which lists those hide.
The map lets that one go only once the new one has settled.

## Cause

A replica that is about to piece its log together keeps silent towards a damaged peer. It took itself to be about to while it knew of fragments
and had yet to rejoin. A node without a seat never rejoins.

## Fix

Only a replica with a seat waits for that.

## Test

`a_node_that_has_left_its_seat_does_not_wait_to_regain_entries`, in `crates/replica/src/order/fragments.rs`.

## Cost

None.
