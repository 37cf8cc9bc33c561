# A repair during another list's collection could give a second winner

Status: fixed.

## How it showed

By simulated seeds in which jobs took up to 1.5 s, and then by a story. While the leader [collects one list in a job](collection-held-up-other-lists.md),
an item of another list in the shard is claimed. That list is stored, leaves memory, and rots. It is repaired from a peer that has yet to
hear of the claim, and the leader lets a second shopper win the item.

## Cause

A repair accepts the copy of any peer that has come as far as its *mark*. The mark was the index up to which *every* entry had been
taken. That stands still while one entry is in a job, although other lists go on taking later ones.

## Fix

The mark now covers every entry that has been handed to its list.

A peer answers for the list alone: entries that wait for the jobs of other lists do not hold it back (`mark_of` in `repair/mod.rs`). At first they did, and
a leader's rotten list took no claim while every peer was collecting another.

An entry that has waited for a repair already counts as taken, so a checkpoint would not keep it in the log. It is therefore never left
to a job when the repair ends. That was found by reading, and needs an `accept-loss`.

## Test

The story `a_list_that_rots_while_another_is_being_collected_is_not_repaired_from_a_peer_that_lacks_its_claim`,
`a_list_that_rots_is_repaired_while_every_peer_is_collecting_another`, and
`an_entry_that_has_waited_for_a_repair_gets_no_job`.

## Cost

A hole that is found during a collection stays open until some peer has finished that collection, though its lists serve. Not measured. No format changed.
