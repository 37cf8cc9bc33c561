# A prepared `remove` took adds that only the session's outbox had got

Status: fixed from format 5 on. It was found by a model testing the libraries.

## How it showed

Ann's view showed milk 1. Bob added 5. Her prepared `remove` took all 6.

## Cause

The outbox followed the list through the session, and gave it the tokens of its store and of other tabs' edits.

## Fix

The session gets [only the parts](../parts-of-a-token.md) that its caller knows of.

## Test

`libraries-34` and `libraries-35`. The tabs of `libraries-31` never used their sessions to edit, and now prepare removals.

## Cost

See the design.
