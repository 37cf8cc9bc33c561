# Decreases that roamed between removes took the square of their number

Status: fixed. On the new lattice and a busy machine, 1,000 such decreases of repeated adds merged in 27 ms and 3,000 in 86 ms, as small ones did.

## How it showed

One side of a cut adds and removes an item again and again. After each add, the session decreases it on the other side. With 8,000
such rounds the merge took 5.6 s of the worker's thread, and so did each later remove and collection. Half as many took a quarter of that.

## Cause

A blind decrease shrinks by the increases that it saw and that were removed afterwards. Decreases that came after the same removals
shared one pass over the removed rows. Here each came after other removals, and so had a pass of its own.

## Fix

The groups of decreases are put in chains, in which each came after all the removals that the last did (`lattice/src/bag/shrink.rs`).
A chain adds each removal once, and skips for good any increase that it has found removed. The sums are the same as before.

A huge decrease still looked at every increase that stood for it. So once a chain has looked at as many as there are, it keeps
running totals of them, from which each removal takes out what it removes.

## Test

`nor_is_a_merge_of_decreases_that_roamed_between_thousands_of_removes`, with 40,000 rounds, and `nor_is_a_merge_of_huge_decreases_between_removes`.
`a_pile_counts_the_same_whatever_is_archived`
compares the sums with those of a pass for each decrease.

## Cost

None in formats or quantities. The 8,000 rounds now merge in 0.09 s. With 6,000 huge decreases of 6,000 adds, a merge takes 0.1 s, where it took over 10 s. Other loads were not measured.

## Still open

The running totals leave out adds that have a second copy, or that a removal names by their ids. Thousands of decreases that each ask for more than
thousands of such adds, each after another removal, still cost the product of the two: 5.6 s for 3,000 of each. That takes a hostile client and a cut:
otherwise the limit on a list's time refuses the removals. `known_issue_huge_decreases_of_repeated_adds_between_removes_cost_the_square_of_their_number`.
Decreases whose pasts form no chains each cost a pass too. With 8,000 writers who each made a removal on the far side, a merge took 0.1 to 0.35 s.

| Set aside | Because |
|---|---|
| Refusing large decreases at a replica that is behind their session | It cannot see the adds, and would refuse honest edits all through a cut. |
| Ending a decrease once it has shrunk by some fixed amount | It would lose its overdraft, which is a wrong quantity. |
