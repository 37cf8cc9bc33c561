# A late decrease under a stored id took a later add

Status: fixed by [sealed edits and named clusters](../sealed-edits-in-libraries.md). The rest is as it stood before.

## How it showed

Found in a test of the client libraries, in all three and in `trellis change --id`. A shopper with no token sent `change -1` to a region that was cut off.
Bob removed the milk elsewhere and added 1. Three seconds later a new process repeated the decrease there, and Bob's milk was gone for good.

## Cause

A late decrease goes with `only_seen` and the last list that was shown. With no such list it went without a limit.

## Fix

Such a call is not sent, as a `remove` is not. The error says to give the session's token, or to read the list if the call is a new one.
To send it with `only_seen` and no token would have acknowledged a new decrease that took nothing.

That holds only for an id whose first terms the client does not know. A second test showed that a decrease in doubt could otherwise never be settled.

## What is open

A first copy can still leave with no token, under a fresh id of the caller's or after a failed read. If it is in doubt, its repeats are not limited either.
A fix made such a copy wait for a token, as a `remove` does. A third test showed that the wait made the copy late, so that a plain decrease at an emptied node was acknowledged and took nothing. That fix was undone.

A later test of the client libraries showed that this holds too if the session has a token from an earlier add, but has been shown no list.
**Tried, and undone:** late copies went by that token. With just one silent node, an acknowledged decrease then took nothing, and a retry undid a first copy that had been shown. That is likelier than the race which it mended.

## Test

`tests/cases/libraries-17-late-decrease-under-a-stored-id`, and `libraries-22-decrease-in-doubt-cannot-be-settled` and `libraries-23-decrease-at-an-emptied-node` for the two slips. `libraries-24-own-retry-of-a-decrease` is expected to fail, as is `known_issue_a_late_decrease_under_a_fresh_id_has_no_limit_though_its_session_had_a_token` in `crates/client`.

## Cost

A session that was opened without a token, and has been shown no list, cannot make a decrease under an id that is over a second old.
