# An item is never summed after a `set` whose session saw a lost edit

Status: fixed by the new lattice. `a_set_that_waits_for_a_lost_edit_keeps_neither_sums_nor_checkouts_from_going` has the story; the tests named below went with the old one.

## How it showed

Found while weighing [another fix](removed-add-returned-with-a-destroyed-disk.md). A session's add was lost with a disk that was then emptied. The session had also made a `set` of that item at another node.
Three hundred later adds were never summed, and the list took 1,299 bytes. After another session's `set` it took under 700.

## Cause

A `set` is kept while an edit that it saw has yet to arrive, since the disk may turn up. No fold can pass it (`folded` in `lattice/src/bag/fold.rs`).
So each later edit of that item takes about four bytes, a `remove` for good, and the item can become [a long one](one-item-freezes-nodes.md).
Such a `remove` is kept too. It holds up no fold, but a test found that every later checkout of the list is then kept with it: 13 bytes on disk and about 96 in memory each.

## Fix

None. Once such a `set` is spent, a collection could keep it as a plain removal. That changes what a logged entry does, so builds would differ over it.

## Test

`known_issue_an_item_is_never_summed_after_a_set_whose_session_saw_a_lost_edit` and `known_issue_checkouts_are_kept_after_a_remove_whose_session_saw_a_lost_edit` in `crates/sim/tests/bugs/disks.rs`.

## Cost

None.
