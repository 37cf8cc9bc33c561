# A restart made a node forget an edit that its log had lost

Status: fixed.

## How it showed

A developer found it with a story, while tracing [a false alarm](bug-salvaged-edit-passed-for-lost.md). A hole in west's log takes an edit that no peer has.
West sees the gap in its numbers, but north is away and may have the edit, so the loss is not yet noted. West makes a checkpoint and restarts. After the heal, a backup passes for whole.

## Cause

The gap was kept in memory only, and the checkpoint let go of the log that showed it.

## Fix

The shard's base keeps the gaps that have yet to be weighed (`disk/checkpoint.rs`).

## Test

`a_backup_is_not_whole_over_an_edit_in_a_hole_though_its_node_restarts_before_all_have_answered` in `crates/sim/tests/bugs/logs.rs`.

## Cost

The base has a new last field. Older bases are read as before.
