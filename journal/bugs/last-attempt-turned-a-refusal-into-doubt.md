# An attempt just before the deadline turned a refusal into Unknown

Status: fixed. It was found as [a flaky test](../flaky-tests.md).

## How it showed

An add that met only `no_replica` ended in Unknown once in 360 runs.

## Cause

A retry began however little time was left, and the deadline cut it short.

## Fix

A call that can still be refused waits for no further round within the last second, or the last quarter of a shorter deadline.

## Test

The table's row, which no longer allows that Unknown.

## Cost

Such a call gives up a second sooner.
