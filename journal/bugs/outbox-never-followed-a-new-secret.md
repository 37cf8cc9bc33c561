# An outbox never showed a cluster that was founded with another secret

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

Its problem stayed `invalid`, through restarts.

## Cause

That cluster cannot tell the stored token from a forged one, so it never said `session_lost`.

## Fix

Once the client has found its cluster replaced, `invalid` drops the tokens too.

## Test

`callers-10`.

## Cost

None.
