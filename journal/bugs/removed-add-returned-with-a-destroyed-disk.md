# A removed add came back with a disk that had been declared destroyed

Status: fixed by the new lattice. `the_edits_of_a_disk_that_was_given_up_count_rightly_when_it_returns` has the story; the tests named below went with the old one.

## How it showed

Found in a test of the core. A session added milk at a node that was cut off, and removed it at another with its token. The first node was removed with `--destroyed`.
After 100 s of ordinary use the cut healed. The milk showed again, and a checkout bought it, on 7 lists of 7. Without `--destroyed` it stayed removed.

## Cause

A removal is kept while an edit that it saw has yet to arrive. `cut` in `replica/src/order/tidy.rs` ended that wait for the edits of a destroyed node, so the removal was forgotten.
But the edits of such a disk still merge if it turns up.

## Fix

None. **Tried, and left out:** without that rule, a removal goes on waiting for a destroyed disk's edit. The script that found it and 3,240 seeds passed.
But a second test showed what it does when the disk really is gone, as it is meant to be. The list then [grows for good](set-of-a-lost-session-is-never-summed.md): 197 KB in memory after 2,000 checkouts, in place of 4 KB.
And after a `set`, the item is never summed, which exposes it to the wrong quantities of long items. That would follow a true word, while this bug needs a false one.

## Test

`known_issue_a_removed_add_comes_back_with_a_disk_that_was_declared_destroyed` in `crates/replica/src/order/tidy.rs`.

## Cost

None.
