# `vouch` misses nodes that have moved while the map has no majority

Status: fixed.

## How it showed

A test of the operator's tools found it. After a power cut one region stayed away, and the other four started at new addresses. `status` showed all as down, `vouch` left all out, and a backup failed.
Claims came back only after `POST /v1/admin/vouch` to each node by hand.

## Cause

The commands dial the map's addresses, and the map cannot follow until the nodes count again.

## Fix

**Tried, and undone:** `vouch` followed a node to wherever its peers had seen it. It then [vouched for an old copy of a folder](commands-believed-whoever-had-the-address.md). Nor did it help if all had moved.
Weighed, and not built: a node could put its own present address into the map that it gives out. But clients would then stay with [a copied folder](copied-folder-took-unseen-edits.md), where now they go on to the original.

**Chosen:** a node says where it runs in a field of its own, `answered_at`, which clients ignore. The commands follow it only for the addresses in `--nodes`, and `vouch` and `backup` refuse if the map's address answers for that name too.

## Test

`tests/cases/operators-31-commands-miss-nodes-that-have-all-moved`, and `operators-29-vouch-goes-to-whoever-has-the-address:REACH=1` for two that have swapped. Both now name the new addresses. `operators-34` has two machines under one name.

## Cost

None.
