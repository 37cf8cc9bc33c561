# The 1,001st prepared edit dropped the first from the order

Status: fixed. It was found by a model testing the libraries.

## How it showed

`add milk`, 1,000 edits of other items and `remove milk` were all answered, and the milk stayed.

## Cause

The log kept 1,000 unanswered edits of all items together, and dropped the oldest.

## Fix

None is dropped. They are indexed by item. Beyond the 1,000 that `after` takes, a call first settles the oldest, and `prepare` refuses.

## Test

`apps-21`, `libraries-33`.

## Cost

A session that only prepares holds each edit in memory until `forget`. Rust's `prepare` cannot fail, so it gives a text that nodes refuse, and `try_prepare` is new.
