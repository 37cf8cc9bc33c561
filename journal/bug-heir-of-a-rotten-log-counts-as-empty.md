# A shard waits for an operator after its logs rotted in mid-move

Status: open. No fix has been tried.

## How it showed

On `fd61b69`, one seed of 150 does not settle: `trellis-sim --seed 111 --with ageing,log-holes,moves`. All five replicas of one shard wait
for `accept-loss`, though the simulator has spared a copy of every entry. No answer is wrong. 400 seeds with `log-holes,moves` are clean.

## Cause

Two replicas have holes that nothing follows, and a new tenant has no log that counts as its seat's. That makes three of five that cannot tell how far
they had come. It is probably the price of [counting no log with a hole as sound at a new tenant](bug-old-tenants-log-hid-a-loss.md), which had given second winners.

## Fix

None yet. It may be that the nodes cannot tell this from a real loss. Then the two histories belong here.

## Test

`known_issue_a_shard_whose_seats_moved_as_its_logs_rotted_goes_on_by_itself`, in `crates/sim/tests/bugs/moving.rs`.
