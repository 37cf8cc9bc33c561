# An id that was a little fast made a late decrease seem prompt

Status: fixed by [sealed edits and named clusters](../sealed-edits-in-libraries.md). The rest is as it stood before.

## How it showed

Found in a test of the client libraries, in all three. Ann's id was 4 s fast, and her `change milk -1` went to a region that was cut off. Bob removed the milk elsewhere and added 1.
Another process repeated her call there after 3.5 s, and Bob's milk was gone for good.

## Cause

The libraries leave a clock that is within 5 s of the nodes' as it is. Another process tells a call's age by its id, or by the time in the error's token, and both are from that clock.
So for up to 6 s the repeat seemed less than a second old, and left without `only_seen`. If the second device is 5 s slow, that is 11 s.

## Fix

An edit whose terms come in an error's token counts as at least 2 s old.

## What is open

With only the id, the repeat in this story looks exactly like a new call under an id that has just been drawn.

| Weighed | Set aside because |
|---|---|
| Send every decrease under a caller's id with `only_seen` | It was built in Python, and Bob kept his milk. But a new, prompt decrease of an item that its session knew from a brief claim was then acknowledged and took nothing. |
| Count an id that is over a second ahead as late | When the repeat left, its id was only half a second ahead. Not built. |
| Correct a clock that is over a second off | One node's clock may be that far off too, and `new_id` without a client has no node to ask. Not built. |

## Test

`a_decrease_that_is_handed_over_is_late_whatever_a_fast_device_has_said`, in the unit tests of all three libraries.
For the open part, `known_issue_a_decrease_under_a_stored_id_from_a_fast_device_passes_for_prompt` in `crates/client`.

## Cost

A decrease that is handed over within its first second takes only what its session had seen, as it would a second later.
