# A new gap in a writer's numbers was given up with an old one

## How it showed

A phone had a gap in its numbers that was a month old. It then made numbers 4 and 5, and only 5 got through. When 4 was
sent again some minutes later, it was acknowledged as a repeat, and never showed.

## Cause

A list kept one date for each writer. When that was 31 days old, it gave up every gap of the writer, however new.

## Fix

Beside the date it keeps the highest number that had come by then (`lattice/src/bag/writers.rs`). Only gaps below that
number are given up. The date then starts again for the rest.

## Test

`giving_up_an_old_gap_drops_no_edit_of_a_new_one` in `crates/lattice/tests/lattice/names.rs`.

## Cost

What follows a second gap may be stored for two months rather than one. So may what follows a gap that an earlier build
stored, since that has no such number. A writer with a gap takes about 4 bytes more.
