# One household's repeats made a shard give up on an absent replica

## How it showed

While a region was cut off, one household sent the same edit again and again. That stores nothing and costs no allowance of disk.
Yet within minutes its shard stopped remembering for the absent replica, and the neighbours' repeated edits then counted twice.

## Cause

What a shard remembers is reckoned from its dots, and every repeat took a dot, for the empty change that stands for it in the stream of the
replica that acknowledges it. And each shard had a fixed 1,024th of `remember_mib`, so one busy list could use that up with real edits too.

## Fix

One empty change stands for all the repeats that a replica takes until the list gains an edit (`replica/src/spread/edit.rs`).
And a shard gives nobody up while its node's shards together are within their limits. `trellis_remembered_share` is now the node's share.

That first made a new bug. A peer's empty change was taken to cover that peer's edits before it, so a repeat of one of those was
acknowledged with no change of this replica's to stand for it. An empty change now counts only if nothing else has come since the last.

## Test

`tests/cases/security-07-repeats-make-a-shard-forget`, `repeats_take_one_dot_between_them_until_the_list_gains_an_edit`, and
`a_shard_gives_no_seat_up_while_the_nodes_other_shards_leave_it_room`.

## Cost

Eight bytes for each cached list. One busy shard can now take all of its node's part of `remember_mib` on the disk.
A repeat between every two real edits still takes a dot at each replica, so the estimate can be up to six times too high.
