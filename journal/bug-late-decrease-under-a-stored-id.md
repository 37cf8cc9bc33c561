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

## Test

`tests/cases/libraries-17-late-decrease-under-a-stored-id`.

## Cost

A session that was opened without a token, and has been shown no list, cannot make a decrease under an id that is over a second old.
