# Large lists that were edited all the time could take any amount of memory

Status: fixed.

## How it showed

Found by reading. Sixty lists that each grow slowly to 16 MiB, and are edited every second, would all stay in memory: 960 MiB where the
cache has 298.

## Cause

Lists of a MiB or more were taken off the cache's books, so that none could get a small one refused
([why](busy-lists-fill-memory.md)). In return their growth in the last minute was limited, and idle ones were evicted.
Nothing limited lists that grow slowly and are never idle.

## Fix

Each long list counts its *lasting* bytes: all but what a collection may yet free, which includes whatever is remembered for an absent
replica. Once those exceed the cache, edits of the lists above an even share get `overloaded` (`list_memory`). Such a list is idle two
seconds later, and is evicted. Smaller lists can still come in meanwhile, so those sixty take up to about 390 MiB.

## Test

`lists_that_are_large_and_always_in_use_stay_within_the_budget` in `replica/src/host/long_objects.rs`. The test in `host/context.rs` checks
that a list beyond the budget may neither grow nor be joined by another, and that the books are right after it has left.

## Cost

A node whose large lists in use outweigh its cache refuses edits of the larger ones now and then. No format or protocol changed.
Each node judges only its own clients' edits, so one with less memory than its peers can still be overfilled by theirs.
