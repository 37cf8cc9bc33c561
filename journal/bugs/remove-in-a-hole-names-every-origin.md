# A remove in a hole makes its list as large as its shard is old

Status: fixed.

## How it showed

Found by the simulator, in seed 4008282 on `5b39d95`: "a list grew with the age of its shard". A list of one item took 3,279 bytes after some hundreds of restarts.

## Cause

The list was in a hole at the replica that took a `remove`. The hole hides what that replica had seen of it, so the removal names the whole shard's version vector, which has an origin for every start (`take_edit` in `spread/edit.rs`).
The row stays until the list is collected, and one row is too little garbage for that.

## Fix

A shorter vector could leave an add that the replica had shown. So a row that awaits over 16 dots counts as much garbage, and its list gets a collection of its own.

## Test

`a_remove_in_a_hole_leaves_its_list_small_in_an_old_shard` in `crates/sim/tests/bugs/holes.rs`, beside the same story without the hole.

## Cost

About 10 bytes for each start of the shard's replicas, for each such edit, for the minute or two until that collection.
