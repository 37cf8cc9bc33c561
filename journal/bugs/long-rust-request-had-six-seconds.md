# In Rust a long request never got over a slow link

Status: fixed. It was left open by [an earlier fix](slow-link-never-got-a-long-answer.md).

## How it showed

By reading: a batch that takes 8 s to send was given up after 6 s, each time.

## Cause

The attempt timed out, and the connection was made anew since pings queued behind the request.

## Fix

Both wait a further second for each 10 KB, up to the deadline, as in the other libraries.

## Test

`callers-06:REQUEST=1`.

## Cost

A dead connection under a long request is replaced later. Calls still leave it for another node at once.
