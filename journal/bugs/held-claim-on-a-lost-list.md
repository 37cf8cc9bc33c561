# A new leader skipped a claim that was held on a lost list

## How it showed

A claim was decided in one round trip, and rot then took the list's row on every disk. When an older copy of the list
turned up, the item got a second winner. No operator had accepted anything.

## Cause

A new leader must propose each held claim again before it opens its term, and needs the list for that. If the list
seemed lost, it skipped the claim, so that the shard's other lists could go on. Opening the term ends all earlier
holds. But "lost" is not final: a disk may come back, or an empty one may rebuild the list from Raft's log.

## Fix

The rule is gone. The leader waits until the list is repaired, or its loss accepted. In the first case the claim is
recovered as usual, so nothing is lost.

## Test

`a_claim_that_is_held_on_a_lost_list_stands_when_the_list_turns_up` and
`a_shard_orders_again_once_the_loss_of_a_list_with_a_held_claim_is_accepted` in `crates/sim/tests/bugs/holes.rs`.

## Cost

Availability. If a list is lost on every disk, and the leader changes while a claim on it is still only held, no list of
that shard takes ordered operations until a copy turns up or an operator accepts the loss. Edits and reads go on.
A claim is normally only held for about a quarter of a second. The message `Testimony` has lost a field.
