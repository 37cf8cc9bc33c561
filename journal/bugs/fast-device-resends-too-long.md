# A device whose clock is fast resent an edit after nodes had forgotten it

## How it showed

A device that was ten minutes ahead stored an id and added milk, which was bought. Two minutes later another process settled the
stored id, and the milk was on the list again.

## Cause

A library stops repeating an edit 50 s after the time in its id, and took an id from the future for a new one.

## Fix

Refusing only the repeat is not enough: ten minutes later the same id looks new by any clock. So no edit leaves under such an id in
the first place. Python and TypeScript ask a node for the time before a client's first edit, and Rust dates a call anew that had
to wait for its first node. An id of the caller's that is over 5 s ahead of the nodes ends in Unknown, unsent.

## Test

`tests/cases/libraries-02-fast-device-add-counts-twice`, and `test_no_edit_leaves_under_an_id_from_the_future` in `clients/conformance/suite.py`.

## Cost

One more round trip if a Python or TypeScript client's very first call is an edit. On a fast device, an id from `new_id` before any call
cannot be used for an edit, as was already so on a device that is a minute slow.
