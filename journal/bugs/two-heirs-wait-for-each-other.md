# Two new tenants of one shard waited for each other after a power cut

Status: fixed.

## How it showed

Random stories of crashes and moves found it under [the present rule for rejoining](two-old-disks-forked-lists.md). Two seats of a shard
are changing hands when every node loses power. With all of them back, the shard still answered `no_majority`. Nothing is lost.

## Cause

Nobody counts after such a cut, so each replica needs all the others' answers. Each new tenant has its last tenant's promises, yet
`bar_by_everyone` (`life/rejoin.rs`) had it wait until the other new tenant has rejoined.

## Fix

A replica waits for another new tenant only while that one says that it is still inheriting. After that its answer has the last tenant's log and holds,
and now its term too, so it is as good as that of a disk which has restarted.

## Test

`all_five_rejoin_though_two_seats_are_changing_hands`, in `crates/sim/tests/rules/restarting.rs`.

## Cost

None.
