# The repeat of a named remove was acknowledged and took nothing

Status: fixed. It was found by a model testing the libraries.

## How it showed

A new session read, removed and prepared an add at once. The remove got `stale_token`, and each repeat after a read took nothing.

## Cause

The call got its token before the read's answer, and `only_seen` after it. That copy was kept for its repeats.

## Fix

A call that has its token keeps the terms of that moment. After `stale_token` it stays in the session's order, but has no first copy.

## Test

`afterfix-96`.
