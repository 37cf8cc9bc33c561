# A full node handed over on a map that it could not save

## How it showed

A node's disk was full while its shards moved away. Room was made, and it was started again behind a cut. It took edits
for its old seats, and claims with `sync: all` missed them.

## Cause

The node went by each new map even if saving it had failed. So it reported that it had handed over, and the cluster
stopped waiting for it, while its folder still gave it the seats.

## Fix

A node goes only by a map that is on its disk, when it starts as well as when it runs. Until it has saved the map that
takes its seats, it stays a predecessor, and its region counts as unheard.

## Test

`tests/cases/members-10-let-go-on-a-map-it-never-saved`, and `a_node_does_not_go_by_a_map_that_it_cannot_save`.

## Cost

A node that can write nothing at all stays on its old map, and `sync: all` is refused for the shards that leave it
meanwhile. A [reserve](full-node-never-let-go.md) makes that rare.
