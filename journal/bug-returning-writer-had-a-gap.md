# A writer that returned after a month was taken to have a gap

Status: fixed for the 1,024 idle writers of a list that had counted furthest. A list of bounded size cannot remember all.

## How it showed

Found by a tester of edits. A till sent numbers 1 to 10, was silent for five weeks, and went on with 11. None of its edits was collected after that, and number 16,395 got `too_large` on an empty list.

## Cause

A list forgot a writer after 31 days. Its next number then looked like that of a new writer whose first edits are late, so all that followed was stored behind a gap for a month.

## Fix

A list keeps the numbers of 1,024 idle writers, or fewer if they would keep a new writer out (`bag/writers.rs`). It prefers the highest numbers, since only a busy writer fills the room behind gaps.

## Test

`a_writer_that_returns_after_months_has_no_gap` in `crates/lattice/tests/lattice/names.rs`, and `edits-32-returning-writer-has-a-gap` in `tests/cases`.
Two tests demanded that a writer leave nothing after 31 days. One now demands the bound, and the other that a repeat still counts once.

## Cost

About 12 bytes for each idle writer, and at most about 16 KiB for a list. A number can now count once for longer than 30 days, so a device must never count from 1 again under the same `writer`.
No format changed, but builds differ in whether a collection drops an idle writer. So let the cluster rest before an upgrade, [as already advised](../docs/operating.md#upgrade).
