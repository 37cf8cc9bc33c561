# A writer that returned after a month was taken to have a gap

Status: fixed by the new lattice. `numbers_may_begin_anywhere_and_have_any_gaps` has the story; the tests named below went with the old one.

## How it showed

Found in a test of edits. A till sent numbers 1 to 10, was silent for five weeks, and went on with 11. None of its edits was collected after that, and number 16,395 got `too_large` on an empty list.

## Cause

A list forgot a writer after 31 days. Its next number then looked like that of a new writer whose first edits are late, so all that followed was stored behind a gap for a month.

## Fix

None. `587f6b8` kept the numbers of a list's 1,024 busiest idle writers. A test then showed that a writer which counts from 1 again after 35 days had its adds acknowledged and dropped.
That silent loss is worse than this refusal.

A second attempt kept the idle writers too, and refused their old numbers as reused. The test below passed, and nothing was dropped in silence.
But a writer that had reached 10, and counted from 1 again 100 days later, had its first adds refused, where a forgotten writer's are taken. And `a_number_counts_once_for_thirty_days_and_then_leaves_nothing` failed, since the writer stays.
That trades a refusal after 16,384 edits for one at the first edit, so it was not kept.

## Test

`known_issue_a_writer_that_returns_after_months_has_no_gap` in `crates/lattice/tests/lattice/names.rs`.

## Cost

None.
