# A rescue let a `remove` take another tab's add

Status: fixed before any release. It was found by a model testing [the parts of tokens](../parts-of-a-token.md).

## How it showed

The session's outbox had sent that add, and a prepared `remove` had left it. After a rescue and the heal it was gone.

## Cause

A rescue took every earlier answer in the log for seen, and named it in `after`.

## Fix

The log notes from when the session has seen each edit.

## Test

`afterfix-53`.

## Cost

None.
