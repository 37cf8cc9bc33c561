# Expired outcomes were reported as lost

## How it showed

Rot hit one disk of five, after its node had been down for 70 s. The node reported a loss that its peers could not mend, which
invites a harmful `accept-loss`. The outcomes in question had merely expired.

## Cause

The node's horizon was behind its peers' by the time that it had been down, so it took them for peers whose clocks are ahead.

## Fix

It came with [the fix for wrong clocks](no-claims-after-wrong-clocks.md): a node adopts what a peer has forgotten, as far as
the clocks call it old. The simulator no longer spares the seeds in which outcomes expire from scattered damage.

## Test

`outcomes_that_expired_while_a_node_was_down_are_no_loss` and `expired_outcomes_are_no_loss_to_a_node_that_has_lost_every_checkpoint`
in `crates/sim/tests/bugs/holes.rs`.

## Cost

None of its own.
