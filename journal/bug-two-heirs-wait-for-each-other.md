# Two new tenants of one shard wait for each other after a power cut

Status: open. No fix has been tried.

## How it showed

Random stories of crashes and moves found it under [the present rule for rejoining](bug-two-old-disks-forked-lists.md). Two seats of a shard
are changing hands when every node loses power. With all of them back, the shard still answers `no_majority`. Nothing is lost.

## Cause

Nobody counts after such a cut, so each replica needs all the others' answers. Each new tenant has its last tenant's promises, yet
`bar_by_everyone` (`life/rejoin.rs`) has it wait until the other new tenant has rejoined.

## Fix

None yet. By the code, `trellis vouch` ends the wait. One direction is to wait for such a peer only while it is still inheriting. That changes
the rule for rejoining, so it needs the models.

## Test

`known_issue_all_five_rejoin_though_two_seats_are_changing_hands`, in `crates/sim/tests/rules/restarting.rs`.
