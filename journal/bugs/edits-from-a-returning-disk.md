# Edits from a restored or returning disk were undone, or swallowed later adds

Status: fixed for the common cases. Two rarer ones are open, and cannot be exact in a list of bounded size.

## How it showed

East came back on an old disk that showed milk 1000, and took a `remove`. The others had since added 1 sixty times, and
summed the older edits. The 1000 came back. A disk that had been declared destroyed did the same when it turned up.

Its `change` by -40 of tea 40 also took from the 7 that others had added after removing those 40.

## Cause

Collections wait for every replica, but cannot wait for a disk that nobody expects. A sum could only be removed whole, so a
removal that saw a part left all of it. A blind decrease shrinks by the removed increases that it saw, and those were forgotten.
A named decrease took from any sum whose version vector covered its increase, also if that increase had been removed before.

## Fix

After a start, a `remove`, `set` or decrease without a token waits up to a second for its list, as it did at an empty disk
(`replica/src/spread/edit.rs`). That does not help behind a cut, so the edits also say what they found (`lattice/src/bag/stale.rs`):

- A fold keeps a *run* for each origin: its first dot, the total of its increases, and whether any in between was removed or repeated.
- A removal has the first dot and the total of each origin's increases that it took. If that dot is in an unbroken run, they
  are all in the fold, which is then worth no more than the increases that the removal did not see.
- A blind decrease has the newest increases at its replica, up to its amount. It shrinks by those that are forgotten when it arrives.
- A named decrease takes nothing from a fold for an increase before the run.

## What cannot be fixed

**A removal may take too little**: if the sum has later decreases, or shares; if the origin's run is broken; or if others have removed the
first increase that it saw. The removed amount then partly stays on the list. These two histories leave the same sum, and the disk sends the same row:

1. Add 5; the disk is copied; add 5; change -5; a hundred times add 1. The decrease named the second add, so 100 is due.
2. Add 5; the disk is copied; change -5; add 5; a hundred times add 1. The decrease dies with the first add, so 105 is due.

Both give 105, since taking an add that nobody removed is the worse mistake. More detail in a sum would tell these two apart, but
[no bounded amount tells all such pairs apart](../late-copies-and-gaps.md#what-an-old-disk-cannot-do). That holds for decreases as it does for removals:
let each of *k* adds be undone at once, or not. What is due for a disk that was copied after the *j*-th add is the number of later ones that were not.

**A decrease may outlive an add that only its session had seen.** Its row has a token that covers a dot of west, and nothing else:

1. That dot added milk 5. Others removed it, the rows were forgotten, and they added 7. The decrease should end, and 7 is due.
2. That dot added tea, which was removed and forgotten. Others added milk 7. The decrease counts, and 6 is due.

The lists are equal when it arrives, unless they keep a mark for every item that was ever removed. Both give 6. With `only_seen` both give 7.

| Weighed again | |
|---|---|
| Let such a decrease take only from what it saw | It gives 7 for both, so the second is wrong in place of the first. |
| Do so only at a node that has not verified the list | That node cannot tell whether its disk is old. After any restart in a cut, `5 ‖ (-3, +7)` would give 12. |

## Test

`tests/cases/edits-05-removal-at-an-old-disk-is-undone` and `members-03-destroyed-disk-turns-up`, with their variants.
`crates/lattice/tests/lattice/stale.rs`, where two tests named `known_issue_…` show what is open, and another that histories like those above leave the same bytes.
`a_remove_without_a_token_at_an_old_disk_first_gets_the_list` in the simulator.

## Cost

After a start, the first such edit of each list waits for a round trip to the farthest peer, and at most 0.9 s. A removal stores about 5 bytes more
for each origin of what it took, until it is a minute old, and counts its item once when it is made. A fold stores about 4 more for each origin. Speed was not measured.
Rows have a new form. Stored ones are read as before, and a sum that an earlier build made still can only be removed whole.
