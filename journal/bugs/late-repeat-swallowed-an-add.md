# A late repeat of a decrease swallowed its session's next add

Status: fixed.

## How it showed

A session without `writer` sent `change -1` of nothing to west, then `add 1` to east, and then the change again to east, under its id.
When the copies met, the list had no milk, where 1 was due. Random histories of one session found it, in 62 of 100,000 of twelve edits each.

## Cause

Of two copies the shallower counts, and that can be the later one. Here it had seen the add, which had seen the first copy. Edits that
had each seen the other were taken to be concurrent, so the add did not forgive the decrease.

## Fix

The one came after whose every copy saw the other (`Scene::is_after` in `lattice/src/bag/sum.rs`). A first copy cannot have seen an edit that came after it.

## Test

The story "A repeat saw the add that came after its first copy" in `crates/lattice/tests/lattice/histories.rs`, and
`one_sessions_changes_act_in_its_order_however_often_and_wherever_they_are_sent` in `long_promises.rs`. The literal rule in `oracle.rs` has the same change.

## Cost

No format changes. Stored edits of this kind that are not yet summed show the right quantity after an upgrade. Speed was not measured.
