# A writer that stopped sending ids was taken to have a gap

Status: open. Edits are refused, and none is lost.

## How it showed

Found by a tester of the core. A device sent numbers 1 to 100 beside ids. Five minutes later it went on from 101 without ids.
None of those edits was collected, and from about number 16,500 its adds got `too_large` on an empty list.

## Cause

Numbers beside an id last as long as the id, so `Writers::advance` in `lattice/src/bag/writers.rs` keeps nothing of such a writer.
Number 101 then looks like that of a new writer whose first hundred edits are late. It is [the returning writer's fault](bug-returning-writer-had-a-gap.md), after minutes instead of a month.

## Fix

None has been tried yet.

## Test

`known_issue_a_writer_that_stops_sending_ids_has_no_gap` in `crates/lattice/tests/lattice/names.rs`.

## Cost

None.
