# Two empty disks and a hole in a third give a second winner

Status: open. No fix has been tried. `861fd06` does the same.

## How it showed

In a story, a claim reaches three of the five replicas and is answered. Two of those disks are emptied, and the claim's frames, the last in
its log, are erased from the third. With all five back, the shard orders again with no operator, and a rival wins the same item.

## Cause

Not fully traced. The third node notices the damage, and counts as one that has forgotten. But it does not count as *open-ended*, probably because
the spare copy of its last batch (`Host::read_last_batch`) tells how far its log had come. So `awaits_acceptance` counts two unsound disks, not three.
Why what that copy names then fails to stop the shard is not known.

The story's logs have no parity. On a real node the damage would have to be more than parity mends.

## Fix

None yet. With three of five disks harmed the outcome cannot be saved, but the shard must stop and report the loss.

## Test

`known_issue_a_claim_gets_a_second_winner_if_two_empty_disks_and_a_hole_take_it_together`, in `crates/sim/tests/bugs/logs.rs`.
