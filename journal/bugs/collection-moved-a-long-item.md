# A collection moved the quantity of a long item

Status: gone with [the first lattice](../edits-that-carry-their-meaning.md), whose cheaper rule for long items caused it. The rest is as it stood before.

## How it showed

Sessions made 300 racing changes of +1 or -2 to one item, all with `only_seen`. The replicas agreed on 10. After the next collection all showed 6,
though nobody had made an edit. About one such history in twenty moved, either way.

## Cause

A collection forgets a decrease that takes nothing. But [a long item](one-item-freezes-nodes.md) is counted exactly only in its first 256
edits. With fewer rows, other edits were among those, or the item was no longer long.

## Fix

A long item keeps such decreases if its quantity would differ without them (`Pass::forget` in `lattice/src/bag/forget.rs`). A fold sums
them later, and that keeps the agreed quantity.

## Test

`a_collection_leaves_the_agreed_quantity_as_it_was` in `crates/lattice/tests/lattice/long_promises.rs`.

## Cost

No format changes. A collection counts a long item twice more if it has such decreases to forget. That was not measured.

## Still open

A collection must end the same at every replica, so it can only compare the agreed quantity. Later edits may be on their way that raced near
zero. They are counted the cheaper way before a fold, and exactly once it has made the item short. What is shown then moves, mostly to what the
exact rule gives. That happened in about two of a hundred random histories near zero, by up to 14. Only an exact rule for long items would cure it.
A decrease now [tries more offers](one-item-freezes-nodes.md#fix), which cured the first history that was written down for this. But the two rules still
differed in 17 of 300 random histories of 500 edits, where they had in 21, and in 13 if every offer was tried. Most of those have many repeats.
Looks that grow with the item [were tried too](one-item-freezes-nodes.md#still-open). They cure the test below, but a second decrease still misses the offer.
Nor can the fold keep the cheaper rule in force for the later edits: what that rule misses depends on the very rows that the fold sums.
`known_issue_a_fold_can_move_a_long_item_that_has_edits_on_their_way`.

An item with fewer edits that is long for a cycle among its decreases is not compared either. No history was found in which that matters.
