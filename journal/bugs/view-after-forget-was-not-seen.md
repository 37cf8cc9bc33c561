# After `forget`, a session did not see its outbox's view

Status: fixed. It was found by a model testing [the parts of tokens](../parts-of-a-token.md).

## How it showed

View, `forget`, view: a prepared `remove` was acknowledged, and left the milk.

## Cause

The outbox handed each token over only once.

## Fix

It starts anew after `forget`.

## Test

`afterfix-55`.

## Cost

None.
