# A hole in one list stops a bare majority's whole shard

Status: open. No fix has been tried.

## How it showed

The audit's profile `holes` cuts two regions off while a third has a hole in its store. Claims on lists outside the hole then failed too.

## Cause

A replica that was away must catch up before it helps to form a majority, and it cannot conclude a catch-up from a store with a hole.
If that store is the only up-to-date one in reach, the shard waits for a fourth region.

## Fix

None yet. No answer is wrong meanwhile, and edits are taken. A cure would let a catch-up conclude for all keys outside the source's holes.

## Test

`known_issue_a_hole_in_one_list_keeps_a_bare_majority_from_ordering_the_others`, in `crates/sim/tests/bugs/holes.rs`.
