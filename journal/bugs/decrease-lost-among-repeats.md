# Edits were lost among hundreds of repeated ones

Status: fixed.

## How it showed

Both sides of a cut took a copy of each of 300 adds of 1. East then took an `only_seen` change of -80, and showed 220.
After the heal every replica showed 268, for good.

Both sides took 300 changes of -1 at zero, and east an add of 1. After the heal the add was gone.

## Cause

A [long item](one-item-freezes-nodes.md) compared only 32 edits with twins one by one. It filed the others under the copy that
counts, which was west's. East's edits had seen east's copies. So the decrease found only 32 to take, and the add forgave only 32.

## Fix

Edits with twins are also listed for each origin that has a copy (`lattice/src/bag/long/twins.rs`), and the special case for 32 is gone.

- The total that a row knows has those that it saw by any copy.
- An increase counts for an offer if it saw each of the offer's decreases, by whichever copy. Its version vector is raised
  for as long as the next decrease of an origin is one that it knows by another copy.
- A blind decrease with twins takes from what all its copies saw, so that they can be settled in the order of their dots.

One cure was built and dropped: an increase that saw another copy forgave all decreases up to the copy that counts. It
also forgave concurrent ones.

## Test

`a_decrease_takes_what_it_saw_of_hundreds_of_repeated_edits_and_no_more` and `an_add_is_not_swallowed_by_hundreds_of_repeated_decreases_below_zero`
in `crates/lattice/tests/lattice/long_pasts.rs`. `no_add_is_swallowed_by_repeated_decreases_that_it_saw` in `long_promises.rs` has up to five
replicas take the copies in different orders.

## Cost

No format changes. A long item keeps a few more index entries for each copy of such an edit. An edit that such an edit had seen
before it arrived has a long item with blind decreases counted anew, as a twin already did. Speed was not measured.

The work for one question is bounded. A row that saw different parts of two origins' copies, in orders that differ over
more than 256 edits, is taken to have seen too few.
