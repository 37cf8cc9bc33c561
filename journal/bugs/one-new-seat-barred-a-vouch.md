# One shard in mid-move kept a whole node from being vouched for

Status: fixed. It was found by reading, and has not been run on real processes.

## How it showed

A node that restarts just as a seat passes to it must copy that shard anew. `trellis vouch` then left the node out as one that "began empty".
With a region dead after a power cut, two such nodes kept all their shards from ordering.

## Cause

Any refill was taken for a sign that the disk had lost something, and one shard's sign goes for all.

## Fix

A refill is no such sign while the map says that the seat is changing hands, unless a peer knows that the node has already counted in it and the disk does not.
The shard that is refilling still takes no word itself.

## Test

`a_refill_casts_no_doubt_…` in `crates/replica/src/life/vouch.rs`, and `vouching_is_advised_…` in `crates/cli/src/status.rs`.

## Cost

A snapshot from just before a move is no longer refused for that alone, if no peer in reach knows better. `/v1/status` has the new field `filling_new_seats`.
