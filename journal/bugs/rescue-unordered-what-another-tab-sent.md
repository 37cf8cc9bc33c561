# A rescue lost the order of edits that another tab had sent

Status: fixed before any release. It was found by a model testing [the parts of tokens](../parts-of-a-token.md).

## How it showed

After queued `add 2` and `set 5`, a claim won 7.

## Cause

The session's copies were sealed from a state in which a list had replaced the add, so the `set` did not name it.

## Fix

They are sealed from the last state that had them.

## Test

`afterfix-51`.

## Cost

None.
