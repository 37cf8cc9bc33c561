# Two old disks verified each other's reads

## How it showed

West and central came back on copies from before a claim, and reached only each other. A read at west lacked an item and a claim that west had shown before, and did not say `unverified` (`audit-01`).

## Cause

The answer of any one peer verified a list. In the same way, a replica that had rejoined took its whole shard for verified once it had all that the peers in reach had, if only one was.

## Fix

A list is verified by one peer that has itself caught up since its start, or by any two of the four: with at most two old disks, this one or one of those is sound.
An empty disk goes by the same rule. A shard is verified only once the replica has all that two peers had.

## Test

The last three stories of `crates/sim/tests/rules/rejoining.rs`, and the case.

## Cost

Two restarted nodes that reach only each other mark their reads `unverified`, also on sound disks, and an empty one says `behind` there. An answer to a fetch is one byte longer.
