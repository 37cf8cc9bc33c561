# A failed login took a prepared edit out of its session's order

Status: fixed. It was found by a model testing the libraries.

## How it showed

`add 5` was sent while no credential could be fetched, and `set 2` was prepared afterwards. Sent in order, they left 7.

## Cause

`unauthenticated` counted as "no node will ever take it", so later edits did not name it.

## Fix

It stays in the order after `unauthenticated`. A sealed one also stays after `forbidden`, and after a full list's `too_large`.

## Test

`apps-05`.

## Cost

The later edits of an item wait behind a prepared edit for which the list has no room.
