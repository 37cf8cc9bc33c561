# A node that has only other shards relays nothing

Status: open. Nothing is lost, and all goes on at the heal.

## How it showed

Found by a tester of the core. Each region had two nodes. East and `central-2` were down, and west reached only central. `central-1` had sound links to every running node.
After 30 s north still lacked west's edits on the shards of `central-2`, and claims on those got `no_majority`.

## Cause

Only a node's neighbours relay for it. Those are the nodes of its own region, and those with which it shares a shard (`ClusterMap::neighbours` in `map/src/routes.rs`).
Placement keeps that set small on purpose, so `central-1` was a stranger to `west-2` and `north-2`.

## Fix

None has been tried yet.

## Test

`known_issue_an_edit_does_not_spread_by_way_of_a_node_that_has_only_other_shards` in `crates/sim/tests/bugs/spreading.rs`.

## Cost

None.
