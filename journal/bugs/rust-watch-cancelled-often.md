# A Rust watch that was cancelled often never showed a list

## How it showed

With `next` in a `select!` beside a 16 ms frame timer, and a node 60 ms away, the watch gave neither a list nor an error.

## Cause

The opening of the stream lived in the future of `next`, so each cancellation began it again. So did the time until it would fail.

## Fix

All that `next` begins is kept in the watch, and what it waits for runs as a task.

## Test

`a_watch_that_is_cancelled_at_every_wait_still_shows_its_list` in the end-to-end tests.

## Cost

One short task for each look at the client's choice of node. Not measured.
