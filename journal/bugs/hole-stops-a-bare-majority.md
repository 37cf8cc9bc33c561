# A hole in one list stops a bare majority's whole shard

Status: open. One cure was worked out on paper and not built, since it could lose a claim.

## How it showed

The audit's profile `holes` cuts two regions off while a third has a hole in its store. Claims on lists outside the hole then failed too.

## Cause

A replica that was away must catch up before it helps to form a majority, and it cannot conclude a catch-up from a store with a hole.
If that store is the only up-to-date one in reach, the shard waits for a fourth region.

## Fix

None yet. No answer is wrong meanwhile, and edits are taken.

The cure on paper hands the hole on. A listing names its source's holes and provisional lists. The asker logs and stores them as its own, treats every list in them
as provisional, and concludes the Raft index, but not `have`. It is then like a replica that had caught up and lost those rows, and the usual repair ends that.

It must be limited to holes with fingerprints, to a time when some region is out of reach, and to shards without fragments. Even so:

- The asker's old rows are whole, and Raft's entries from any log could bring them up to date. Taking the snapshot ends that for good. If the absent regions have lost the
  same row and still have those entries, a claim is lost that waiting would have saved. The asker cannot know that.
- The asker would refuse reads of lists in the hole, which it now answers.

A safe cure must first be able to apply old entries list by list, which [holes in logs](../holes-in-logs.md#still-open) want too.

## Test

`known_issue_a_hole_in_one_list_keeps_a_bare_majority_from_ordering_the_others`, in `crates/sim/tests/bugs/holes.rs`.

## Cost

None so far.
