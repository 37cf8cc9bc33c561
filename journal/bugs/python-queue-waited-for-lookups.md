# Python's `queue` waited behind name lookups

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

With a resolver that did not answer, storing an edit took 18 s.

## Cause

The store shared asyncio's executor with lookups that had been given up.

## Fix

They [share no threads](python-hung-after-main.md) any more.

## Test

`callers-08`.

## Cost

None.
