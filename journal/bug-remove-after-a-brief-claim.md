# A `remove` after a brief claim took nothing

Status: fixed

## How it showed

A tester of the client libraries found it in all three, with no fault. A new session won milk 5 by a `brief` claim, and then removed it under a stored id.
That was acknowledged, and the milk stayed. A `set` to 3 gave 8.

## Cause

A `remove` or `set` that may be a repeat takes only from the lists that its session was shown. A brief answer has no list, though it tells the quantity.

## Fix

An outcome counts as a list that was shown, also one that is looked up.

## Test

`tests/cases/libraries-11-remove-after-a-brief-claim`.

## Cost

None.
