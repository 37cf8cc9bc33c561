# Decreases that roamed between removes took the square of their number

Status: fixed for decreases of usual amounts. Open for huge ones.

## How it showed

One side of a cut adds and removes an item again and again. After each add, the session decreases it on the other side. With 8,000
such rounds the merge took 5.6 s of the worker's thread, and so did each later remove and collection. Half as many took a quarter of that.

## Cause

A blind decrease shrinks by the increases that it saw and that were removed afterwards. Decreases that came after the same removals
shared one pass over the removed rows. Here each came after other removals, and so had a pass of its own.

## Fix

The groups of decreases are put in chains, in which each came after all the removals that the last did (`lattice/src/bag/shrink.rs`).
A chain adds each removal once, and skips for good any increase that it has found removed. The sums are the same as before.

## Test

`nor_is_a_merge_of_decreases_that_roamed_between_thousands_of_removes`, with 40,000 rounds. `a_pile_counts_the_same_whatever_is_archived`
compares the sums with those of a pass for each decrease.

## Cost

None in formats or quantities. The 8,000 rounds now merge in 0.09 s. Other loads were not measured.

## Still open

A decrease looks at the increases that stood for it until they cover its amount. Thousands of decreases that each ask for more than
thousands of adds, each after another removal, therefore still cost the product of the two. That takes a hostile client and a cut:
otherwise the limit on a list's time refuses the removals. `known_issue_huge_decreases_between_removes_cost_the_square_of_their_number`.
Decreases whose pasts form no chains, such as those of many writers who each made a removal on the far side, should cost as much. That
was not tried. Prefix sums would cure the first, but must learn at each removal which increases it takes, by dot, number or id.
