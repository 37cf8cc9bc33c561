# A leader that could not commit kept lists in memory

Status: fixed

## How it showed

By reading, and then in a unit test. A list with many unagreed edits could not be evicted from a full cache while its
leader was cut off or its links were jammed.

## Cause

The leader's wish for an entry that would settle the list counted as work that waits on it, however long that took.

## Fix

A leader that cannot commit drops the wish if its cache is over budget. The list's next edit makes it again.

## Test

`a_leader_that_cannot_commit_keeps_no_list_in_a_full_cache_for_the_sake_of_tidying_it` in `crates/replica`.

## Cost

If such a list gets no more edits, its next claim carries them all, as after a change of leader. Not measured.
