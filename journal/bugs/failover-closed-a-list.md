# One session's failover closed a list at the majority

Status: fixed from format 7 on, but for [what stays](../makers-of-ids.md#what-stays). Found by a model trying earlier leads on real processes.

## How it showed

Ann's library made 200 adds in a cut-off region, while Bob added milk at the majority. Her node hung, and her `remove` of milk went to the majority.
Reads, checkouts and claims that were not `brief` then got `behind` there, for everybody, though no edit had been sent twice.

## Cause

Her token's filter of unnamed ids was nearly full, so Bob's adds passed for possible copies of hers.

## Fix

A token also keeps [who made those ids, and when](../makers-of-ids.md). A row is in doubt only if it fits both.

## Test

`tests/cases/tokens-05`, and `crates/lattice/tests/lattice/failovers.rs`. Its random histories send edits to both sides, and demand that no copy shows.

## Cost

Up to 4 bytes in each young row, and about 8 in a token for each maker. Older libraries' ids have no mark.
