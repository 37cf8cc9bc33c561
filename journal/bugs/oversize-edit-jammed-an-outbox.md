# Behind nginx, one oversize edit jammed an outbox

Status: fixed. It was found by a model testing the libraries.

## How it showed

The gateway's 413 was tried again without end.

## Cause

An error that is not a node's is a doubt.

## Fix

The libraries refuse a request of over 1 MiB themselves, so also one that is already stored moves to `failed`.

## Test

`apps-16`.

## Cost

None. A gateway with a lower limit still holds up the queue.
