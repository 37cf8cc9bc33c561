# A second queued edit took what the first had spared

Status: fixed before any release. It was found by a model testing the libraries.

## How it showed

The view showed milk 2, and Bob added 3. Two queued `set`s with no view between deleted his 3.

## Cause

The first edit's estimate of what it spares counted as something that the caller knew. The stale view then looked like the store.

## Fix

The caller knows its own edits without that estimate.

## Test

`users-01`. The tabs of `libraries-31` now click twice.

## Cost

None.
