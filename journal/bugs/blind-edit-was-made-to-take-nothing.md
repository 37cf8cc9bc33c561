# An edit in doubt whose session had seen no list was made to take nothing

Status: fixed. It was found by a model using the libraries as an application would.

## How it showed

On milk 5, a lost `set 2` and then `add 1` left 8.

## Cause

The add sent the set first, always with `only_seen`, and the set's token was empty.

## Fix

The copy says `only_seen` only if its caller had seen a list. Otherwise it gets `stale_token`, and the caller decides again.

## Test

`callers-03`.

## Cost

None.
