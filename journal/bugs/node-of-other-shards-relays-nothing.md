# A node that has only other shards relays nothing

Status: fixed

## How it showed

Found in a test of the core. Each region had two nodes. East and `central-2` were down, and west reached only central. `central-1` had sound links to every running node.
After 30 s north still lacked west's edits on the shards of `central-2`, and claims on those got `no_majority`.

## Cause

Only a node's neighbours relay for it. Those are the nodes of its own region, and those with which it shares a shard (`ClusterMap::neighbours` in `map/src/routes.rs`).
Placement keeps that set small on purpose, so `central-1` was a stranger to `west-2` and `north-2`.

## Fix

Spare relays: see [trying every way](../trying-every-way.md).

An earlier attempt made all members neighbours in a cluster of up to 16. The test below then passed, as did the map's tests and `promises.rs`.
But two stories in `moving.rs` went otherwise, which was not traced: `two_old_disks_stop_no_shard_though_an_heir_gets_its_log_after_a_restart` failed, and so did the one of a sound heir that restarts beside a damaged peer, by no longer showing its fault.
Neighbours also decide whose clocks are counted, who is reported as silent and whom a backup asks, so the change is not small. And it leaves larger clusters as they are.

## Test

`an_edit_spreads_by_way_of_a_node_that_has_only_other_shards` in `crates/sim/tests/bugs/spreading.rs`.

## Cost

Heartbeats with about twenty more nodes in a large cluster, while a neighbour is out of reach.
