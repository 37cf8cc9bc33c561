# A graceful stop panicked while clients were connected

## How it showed

A secured node with twenty connected clients often logged a panic on SIGTERM, and now and then ended with a signal
instead of status 0.

## Cause

A connection begins on the thread that accepts it, and moves to a door thread with its first credential. Its timers stay
with the first runtime. That one was shut down just before the exit, while the door threads still polled them.

## Fix

The runtime is left standing until the process ends, as the door threads' own are.

## Test

`tests/cases/crash-01-sigterm-panics`.

## Cost

None.
