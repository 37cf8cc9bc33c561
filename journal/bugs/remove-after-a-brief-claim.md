# A `remove` after a brief claim took nothing

Status: fixed by [sealed edits and named clusters](../sealed-edits-in-libraries.md). The rest is as it stood before.

## How it showed

A test of the client libraries found it in all three, with no fault. A new session won milk 5 by a `brief` claim, and then removed it under a stored id.
That was acknowledged, and the milk stayed. A `set` to 3 gave 8.

## Cause

A `remove` or `set` that may be a repeat takes only from the lists that its session was shown. A brief answer has no list, though it tells the quantity.

## Fix

Such a call is no longer sent if its session has no token to start from, has been shown no list, and has made no edit. The error says to read the list first.
Before, any token let it through. With a list or an edit it takes those, as the specification says.

A first fix counted every outcome as a list that was shown. A second test found that a repeated `remove` then took a later add for good, since the token of a lookup
covers all that is agreed by now. That fix was undone.

## What is open

A third test showed that an edit of another item, or any older token, lets the call through, and it then misses the item as before.
To refuse it after every brief answer would also refuse the repeats of a process that settles a claim first, which must not read the list.

A narrower refusal was built in the Python library: only for the item of a brief claim under a new id, until the next list is shown. `libraries-11`, `-12` and `-16` then passed for Python.
But it refused two removes that take the milk without it: after a read and a brief claim, and in a session that starts from a token which covers the milk. A library cannot look into a token to tell those apart.
After a claim under a stored id the remove still missed the milk. It was not kept.

A later test of the client libraries showed the miss with no stored id. The session had read the list before the item was added, and its first node was paused. The read before the `remove` took 6 s, so the first copy was late, and went by the old list.
A fix was built in Python: until an attempt is in doubt, the copy keeps the token of that read. The `remove` and the `set` then took the milk.
It was not kept. That token covers what others have added in the seconds since the call was made, which the specification forbids a late copy to take. And a repeat would miss the item as before.

## Test

`tests/cases/libraries-11-remove-after-a-brief-claim`, and `libraries-12-lookup-widens-a-repeated-remove` for the first fix.
`libraries-16-remove-after-an-edit-and-a-brief-claim` is expected to fail, and so is `known_issue_a_plain_remove_that_leaves_late_misses_what_a_brief_claim_has_won` in `crates/client`.

## Cost

Such a session must read before it can remove under a stored id.
