# A worker that was forked beside an idle outbox found its store locked

Status: fixed before any release. It was found by a model testing [the new outboxes](../outbox-has-one-truth.md).

## How it showed

It took 4 of 20 forks, with 200 idle outboxes.

## Cause

Each outbox had begun to read its store every second, and the child inherited SQLite's lock.

## Fix

A fork waits for steps of a `SqliteStore`, as it does for lookups.

## Test

`afterfix-33`.

## Cost

A fork may wait up to two seconds.
