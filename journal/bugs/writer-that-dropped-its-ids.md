# A writer that stopped sending ids was taken to have a gap

Status: fixed by the new lattice. `numbers_may_begin_anywhere_and_have_any_gaps` has the story; the tests named below went with the old one.

## How it showed

Found in a test of the core. A device sent numbers 1 to 100 beside ids. Five minutes later it went on from 101 without ids.
None of those edits was collected, and from about number 16,500 its adds got `too_large` on an empty list.

## Cause

Numbers beside an id last as long as the id, so `Writers::advance` in `lattice/src/bag/writers.rs` keeps nothing of such a writer.
Number 101 then looks like that of a new writer whose first hundred edits are late. It is [the returning writer's fault](returning-writer-had-a-gap.md), after minutes instead of a month.

## Fix

None. An attempt kept each writer's highest number after its ids had lapsed, and went on from there. The test below then passed, but two things were worse:

- A writer sent number 2 beside an id, then 3 alone, and then its late number 1 alone. That was taken for a repeat, and dropped. Today it counts.
- The libraries draw a writer for each session, and each stayed. An empty list that 1,000 sessions had used took 10,025 bytes instead of 24.

Remembering only numbers without a gap would mend the first, with a second number for each stored writer. That was not built, since it leaves the second.
A list that forgets such a writer cannot tell it from a new one whose first edits are late. A device avoids all this by drawing a new `writer` when it stops sending ids.

## Test

`known_issue_a_writer_that_stops_sending_ids_has_no_gap` in `crates/lattice/tests/lattice/names.rs`.

## Cost

None.
