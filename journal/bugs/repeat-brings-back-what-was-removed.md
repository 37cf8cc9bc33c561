# The repeat of a `remove` brings back what its first copy took

Status: fixed by the new lattice. `a_late_copy_takes_no_later_add_and_brings_nothing_back` has the story; the tests named below went with the old one.

## How it showed

A review of the lattice's tests found it. A story that ended with 0 on `861fd06` had been changed to expect 2.

The list has milk 5 at west. A `remove` without `only_seen` takes it there, but the answer is lost. Its repeat, with `only_seen`
and no token, reaches east, which lacks the add. When the copies meet, the milk is back for good, though others may have seen it gone.
A `set` does the same.

The libraries are not exposed, since their first copy says `only_seen` too. Nor is an add that the repeat's token covers.

## Cause

It is the price of [the fix for a first copy that comes last](late-first-copy.md), which had lost adds for good. A first copy now
takes only what its repeat's replica or token had too. An empty disk has nothing, so a repeat there brings back even an add that all replicas have long had.

A numbered repeat brings nothing back once a collection has passed its number and all lower ones. Behind a gap in the numbers it still can.

## Why no rule is right for both

East is cut off.

1. Bob adds at west. Ann's `remove` takes that. Her repeat is answered at east. The milk must be gone.
2. Ann's `remove` is slow. Her repeat is answered at east. Bob adds at west, and the first copy arrives there. The milk must stay.

Each node gets the same requests in the same order in both, and the rows are the same byte for byte. Both keep the milk, since losing an add is the worse mistake.

## Fix

None.

| Tried or weighed | |
|---|---|
| A repeat at an empty disk does not limit the first copy | It was built, in one line of `bag/prepare.rs`. The story ends with 0 again. But in history 2, with an empty disk at east, Bob's add is lost. |
| The first copy keeps what every replica had had for a minute when it arrived | Not built. It needs a new field in rows, and does nothing for younger adds. A first copy that is held up for over a minute would lose an add again. |

## Test

In `crates/lattice/tests/lattice/histories.rs`:

- `known_issue_a_repeat_brings_back_what_its_first_copy_removed`
- `known_issue_a_repeat_at_an_empty_disk_brings_back_what_all_replicas_had`, which is the story of `861fd06` with its first ending
- `two_histories_of_a_repeated_removal_leave_the_same_rows_and_call_for_different_quantities`

## Cost

None yet.
