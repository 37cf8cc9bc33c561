# A restart made a node forget an edit that its log had lost

Status: fixed.

## How it showed

Found with a story, while tracing [a false alarm](salvaged-edit-passed-for-lost.md). A hole in west's log takes an edit that no peer has.
West sees the gap in its numbers, but north is away and may have the edit, so the loss is not yet noted. West makes a checkpoint and restarts. After the heal, a backup passes for whole.

## Cause

The gap was kept in memory only, and the checkpoint let go of the log that showed it.

## Fix

The shard's base keeps the gaps that have yet to be weighed (`disk/checkpoint.rs`).

## Test

`a_backup_is_not_whole_over_an_edit_in_a_hole_though_its_node_restarts_before_all_have_answered` in `crates/sim/tests/bugs/logs.rs`.

## Cost

The base has a new last field. An older base is read as having no gaps, so an upgrade forgets one that the older build had yet to weigh and had made a checkpoint over.
[The steps of an upgrade](../../docs/operating.md#upgrade) leave none, since every node is up beforehand.

An attack on the fix showed this for a store that was put back while a region was away. `861fd06` and `57ba3db` forget that gap at their own next restart too.
`5b39d953` found it again from the names in its log, and an upgrade from it does lose that report, but it was never released.
