# Libraries sent removes that could take later adds, or nothing

## How it showed

If the read before a new session's `remove` failed, the first copy left without `only_seen`. Held up, it took an add that was made
after the call had returned, and its repeat was acknowledged having taken nothing. Rust's `Pipeline` and `Client::call` never read at all.

## Cause

The read was optional, so that it could not keep an edit out, and only `Session` made it.

## Fix

No library sends a `remove` or `set` without `only_seen` any more. If the read fails, it sends `change` by 0: any replica that would take
the `remove` takes that too, and its token covers what the replica has. If both fail and the session has no token, the call is refused unsent.
The pipeline does the same for calls outside a session (`client/src/pipeline/removals.rs`), and does not send one under the caller's
id that has no token.

The benchmark still sends plain first copies, through a hidden method, since callers without a library do.

## Test

`tests/cases/libraries-04-remove-after-a-failed-read`, `test_a_remove_whose_read_fails_takes_what_was_there_or_is_not_sent` in
`clients/conformance/suite.py`, and `a_bare_remove_takes_what_its_replica_had_and_nothing_that_is_added_after_the_call` in the end-to-end tests.

## Cost

A bare `remove` or `set` in Rust takes one more round trip to the nearest node, and the list's bytes, as a session's did already.
After a failed read there is one more edit. Neither was measured again.
