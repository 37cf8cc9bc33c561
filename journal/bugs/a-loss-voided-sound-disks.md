# Accepting a loss voided disks whose shards had lost nothing

## How it showed

A node took edits behind a cut, and was switched off. Two nodes that shared no shard with it lost their disks, and the
loss was accepted. The first node was then refused for good, with all its acknowledged edits.

## Cause

The map had one `last_loss` for the whole cluster, and refused every folder from before it.

## Fix

`accept-loss` names the shards of which most replicas are on stuck nodes, and the map keeps the last loss for each
shard. A folder that returns sets aside its copies of just those shards, before it saves the new map, and hands over or
serves the rest. A running node that learns of such a loss starts itself again to do that. A folder that holds nothing
else is still refused.

That first judged whole nodes. But a node that takes a destroyed one's seats is stuck in those alone, and its sound
shards were voided with them. So a node's status now names its sound shards, and `accept-loss` does not count it there.

The erased copy's records stay in the log for a while. A second start salvaged their edits if the new copy had a checkpoint
by then, and waited ten minutes for the turns that they built on, while `sync: all` was refused. A start now skips them.

## Test

`tests/cases/members-12-a-loss-elsewhere-voids-a-sound-disk`, `tests/cases/members-14-a-loss-voids-the-heirs-other-shards`,
`a_folder_from_before_an_accepted_loss_drops_those_shards_and_brings_back_the_rest`,
`an_edit_of_a_discarded_copy_is_not_salvaged_beside_a_checkpoint_of_the_next` in `crates/replica`, and
`a_loss_voids_only_its_own_shards_but_one_in_an_older_map_voids_all` in `crates/map`.

## Cost

The map and the folder's note of a loss each gain a list of shards. Older ones are read as voiding every shard. The body
of `POST /v1/admin/accept-loss` has changed, and `GET /v1/status` may have `sound_shards`. Edits that only the returning folder had in a shard that was given up are
lost as before, and are now erased too.
