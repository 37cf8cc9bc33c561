# A waiting `remove` took an add that was prepared after it

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

`add 1`, `remove` and a prepared `add 5` left nothing, when the first answer was slow.

## Cause

`after` was made when the call's turn came, from all unanswered edits.

## Fix

An edit gets its place in the order when it is called, and names only earlier places.

## Test

`callers-01`.

## Cost

None.
