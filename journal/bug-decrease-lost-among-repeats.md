# A decrease was lost among hundreds of repeated adds

Status: fixed. An add can still be swallowed among hundreds of repeated decreases below zero.

## How it showed

Both sides of a cut took a copy of each of 300 adds of 1. East then took an `only_seen` change of -80, and showed 220.
After the heal every replica showed 268, for good.

## Cause

A [long item](bug-one-item-freezes-nodes.md) compares only 32 edits with twins one by one. It filed the others under the copy that
counts, which was west's. The decrease had seen east's copies, so it found only 32 to take.

## Fix

Those edits are also totalled for each origin that has a copy, and a blind decrease finds as much as it saw at any one of
them (`lattice/src/bag/long/twins.rs`). That goes for decreases too, so it finds no more than was there.

## What is open

An increase still forgives such a decrease only if it saw the copy that counts. If both sides took 300 changes of -1 at zero, an add
at east is swallowed when the cut heals. The next add shows again. Totals alone cannot cure that, since an offer must also
say which other increases came after each of those decreases.

One cure was built and dropped: an increase that saw another copy forgave all decreases up to the copy that counts. That mended this case,
but also forgave concurrent ones. Over 750 random items near zero, the total distance from the exact rule rose from 243 to 363.

## Test

`a_decrease_takes_what_it_saw_of_hundreds_of_repeated_edits_and_no_more` in `crates/lattice/tests/lattice/long_pasts.rs`, and for the open part
`known_issue_an_add_is_swallowed_by_hundreds_of_repeated_decreases_below_zero`.

## Cost

No format changes. A long item with blind decreases keeps one more index entry for each copy of such an edit, and another for
the edit. Speed was not measured.
