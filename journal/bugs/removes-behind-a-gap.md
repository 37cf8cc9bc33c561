# Removes behind a gap had no bound

## How it showed

A writer left out its number 1 and removed 50,000 items that were never there. The list showed nothing, and took tens of MiB in
every region for 30 days.

## Cause

An edit behind a gap in its writer's numbers is kept until the gap is filled. Such edits are limited to 16,384, but a `remove`
was exempt, because it must never get `too_large`. It was exempt from the limit on writers too.

## Fix

A `remove` may go 1,024 beyond either limit, and then gets `overloaded` with the reason `list_gaps`. A `remove` with an id,
and the edit that fills a gap, are always taken.

## Test

`removes_have_a_little_more_room_behind_gaps_and_for_new_writers` in `crates/lattice/tests/lattice/names.rs`, and
`tests/cases/run edits-07`.

## Cost

Such a `remove` waits until its device has sent the missing numbers. Replicas that are cut off from each other each apply the
limit alone, and merging never refuses, so a list can hold up to five times as much.
