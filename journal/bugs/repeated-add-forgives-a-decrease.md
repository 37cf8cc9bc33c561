# A second copy of an add can move a quantity near zero

Status: fixed by the new lattice. A decrease has its place from its token, and not from its replica. `edits-21` holds it. The rest of this page is about the old lattice.

## How it showed

**Too much.** `HISTORIES=1000` made `changes_add_up_if_the_order_in_which_they_were_made_stays_at_or_above_zero` fail for one history, on `57ba3db` too.
An add was sent again to a replica that lacked it, but had a later decrease. The item showed 1 where 0 was due.

**Too little.** This was found in the search for a cure. The list has milk 1, and two shoppers at east each take it off. Ann adds 1 there,
and east shows it. Another copy of her add reaches west, which lacks the decreases. After the heal there is no milk.

Both happen on real processes with the Python and TypeScript libraries, when a first copy is held up and arrives behind a cut.
The Rust library was not tried. Both need decreases that, as one replica has them, take the item below zero.
A session that has read the list at east before it adds keeps its add, since every copy carries its token.

## Cause

An add forgives the decreases that it came after, as far as they went below zero. Its copies can differ in which those are, and the copy that counts is the one
whose replica had the shorter chain of edits to the item. That need not be the first copy, nor the one that was answered.

## Why no rule is right for both

The list has milk 1, and east is cut off. Ann has read nothing.

1. Ann's add is answered at west. Two shoppers at east each take 1 off. Another copy of the add reaches east. The changes add up, to 0.
2. The two shoppers each take 1 off. Ann's add is answered at east. Another copy reaches west. An add is not swallowed by decreases that it saw, so 1 is due.

Each node gets the same requests in the same order in both, and the rows are the same byte for byte. Only a clock could tell them apart, or a client that numbers its attempts.
The present rule shows 0 in both.

## What was tried

| Rule | Of 150,000 short histories that must add up, too high | The other tests |
|---|---|---|
| The present one | 25 | |
| A. An add comes after only what all its copies saw | 10 | The running sums differ from the literal rule |
| B. The same, with that mended, and for long items too | 0 | An add of 2 is lost, where either copy alone leaves some of it |
| C. As B, but an add also makes the weakest of its copies' own offers | 0 | All pass, and both histories of "too much" are cured |

A was the first attempt, and seemed to break two things. Its sums differed because `Order::in_doubt` skips the decreases that the counting copy saw,
and did not ask the other copies. That also left the 10. The test of late removals failed for [another bug](hidden-decrease-outlived-its-add.md), which the present rule happened to hide.

B fails where two copies saw different decreases. The add then forgives neither, though it surely came after one.

C lets changes add up whichever copy was first: the first copy's own offer cannot gain if the true order stays at or above zero, and so the weakest cannot.
It was set aside for three reasons.

- It swallows more adds, which is the worse mistake. In 100,000 random histories near zero, a session that had read nothing sent one add twice.
  The second copy raised the quantity in 51 and lowered it in 5,488. With C that was 11 and 6,368.
- It is not small. As built, it compared every repeated add with all other adds for each quantity. Long items beyond their first 256 edits, and folds around a gap, had only B.
- It changes the quantities of short items. Those are stored and trusted, so all would have to be counted anew at an upgrade, and [replayed outcomes](upgrade-changes-an-outcome.md) could change.

Not tried: the libraries could number their attempts, and the last would count. That is the one whose answer the caller gets. It takes a new field in requests and in rows,
and does nothing for other clients.

## Test

`tests/cases/edits-21-late-copy-of-an-add`, and its variant `swallowed`. In `crates/lattice/tests/lattice/long_promises.rs`:

- `known_issue_a_repeated_add_can_forgive_a_part_of_a_later_decrease`
- `known_issue_it_can_on_a_long_item_where_it_does_not_on_a_short_one`
- `known_issue_a_repeated_add_can_be_swallowed_by_decreases_that_its_first_copy_saw`
- `two_histories_of_a_repeated_add_leave_the_same_rows_and_call_for_different_quantities`

## Cost

None yet.
