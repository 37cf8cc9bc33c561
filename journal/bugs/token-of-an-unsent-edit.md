# The token of an edit that was not sent widened its repeat

Status: fixed.

## How it showed

Found in a test of the client libraries, in Python and TypeScript, with no fault. A process added tea, and repeated an old `change milk -1` under a stored id.
That was rightly not sent, and ended in Unknown. Another process repeated it with that error's token, and took from milk that Bob had added since.
A `remove` that was held back [after a replayed claim](replay-widened-a-remove.md) took all of Bob's milk in the same way.

## Cause

The error had the session's present token, and no terms beside it. The next process took that for the token from before the first call.

## Fix

If a `remove`, `set` or decrease fails before it has terms, its error's token is empty, as in Rust. The next process then does not send it either, [unless it has made another edit first](held-back-set-takes-too-little.md).
Python and TypeScript can also fail there because no node has told the time yet. The session's token is then still the one that it was opened with, and the error keeps it.

## Test

`test_the_error_of_an_edit_that_was_not_sent_has_no_token_to_widen_its_repeat` in `clients/python/tests/test_repeats.py`, and its like in `clients/typescript/test/repeats.mjs` and `crates/client/src/operation/tests.rs`.

## Cost

Such a call can be settled only from the token that was stored with its id.
