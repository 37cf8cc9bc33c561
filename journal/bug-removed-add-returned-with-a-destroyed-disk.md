# A removed add came back with a disk that had been declared destroyed

Status: open. It takes an operator's word that turns out to be false.

## How it showed

Found by a tester of the core. A session added milk at a node that was cut off, and removed it at another with its token. The first node was removed with `--destroyed`.
After 100 s of ordinary use the cut healed. The milk showed again, and a checkout bought it, on 7 lists of 7. Without `--destroyed` it stayed removed.

## Cause

A removal is kept while an edit that it saw has yet to arrive. `cut` in `replica/src/order/tidy.rs` ended that wait for the edits of a destroyed node, so the removal was forgotten.
But the edits of such a disk still merge if it turns up.

## Fix

None has been tried yet.

## Test

`known_issue_a_removed_add_comes_back_with_a_disk_that_was_declared_destroyed` in `crates/replica/src/order/tidy.rs`.

## Cost

None.
