# A remove in a store's hole took nothing

Status: fixed.

## How it showed

West was cut off, and its store had rotted. It acknowledged an add of milk, and then a `remove` of it without a token.
After the repair the milk was on the list.

## Cause

A replica that lacked the list treated every removal as `only_seen`. That is the rule for an empty disk, which has seen nothing.
But a replica with a hole has seen much, and only cannot read it.

## Fix

In a hole, a `remove`, `set` or decrease covers the shard's version vector, which names every edit that the replica has merged
(`replica/src/spread/edit.rs`). So it takes the recent add, and also what lies in the hole. It takes nothing that the replica had not received.

A replica whose base has rotted is refilled like an empty disk, and so had the same fault once its list was repaired, until a peer had also verified it.
It no longer counts as lacking such a list. Its new base says so too until it is filled, or one more restart would make it an empty disk again.

## Test

`tests/cases/audit-02-remove-in-a-hole-takes-nothing`, and `a_remove_in_a_hole_takes_all_that_its_replica_had_seen` and
`a_set_at_a_replica_that_has_lost_its_base_takes_what_that_replica_has_seen` in the simulator.
`a_remove_takes_what_its_replica_has_seen_after_a_lost_base_and_a_second_restart` adds the restart.

## Cost

Such an edit's row has about 11 bytes for each origin of its shard. A base has one more byte at its end, and older ones are read as before.
