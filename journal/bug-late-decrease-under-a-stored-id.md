# A late decrease under a stored id took a later add

Status: fixed.

## How it showed

Found by a tester of the client libraries, in all three and in `trellis change --id`. A shopper with no token sent `change -1` to a region that was cut off.
Bob removed the milk elsewhere and added 1. Three seconds later a new process repeated the decrease there, and Bob's milk was gone for good.

## Cause

A late decrease goes with `only_seen` and the last list that was shown. With no such list it went without a limit.

## Fix

Such a call is not sent, as a `remove` is not. The error says to give the session's token, or to read the list if the call is a new one.
To send it with `only_seen` and no token would have acknowledged a new decrease that took nothing.

A second tester showed that a first copy could still leave with no token, under a fresh id of the caller's or after a failed read. Its own retry could then take a later add, and no later repeat was ever sent.
So such a copy now waits for a token, as a `remove` does: from a read, or else from a `change` by 0.

## Test

`tests/cases/libraries-17-late-decrease-under-a-stored-id`, and `libraries-22-decrease-in-doubt-cannot-be-settled`.

## Cost

A session that was opened without a token, and has been shown no list, cannot make a decrease under an id that is over a second old.
Under a younger one it reads first, and fails if no node gives it a token.
