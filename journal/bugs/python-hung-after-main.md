# Python's calls hung once the main thread had returned

Status: fixed. It was found by a model testing the libraries.

## How it showed

A worker thread's call to a host name outlived its deadline without end.

## Cause

asyncio's executor takes no work from then on. Its `RuntimeError` was not caught, so the attempts were never settled.

## Fix

Lookups, credentials and the store each get a thread of their own, and that error ends an attempt.

## Test

`apps-06`.

## Cost

One short thread for each of those steps.
