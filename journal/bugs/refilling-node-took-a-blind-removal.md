# A refilling node acknowledged removals that took nothing

Status: fixed while a peer is in reach.

## Who found it

A model that tested the core through HTTP. It had been seen once before, and not traced.

## How it showed

A node refilled an empty disk, with all links well. A new session's `remove` or decrease, with an id and no token, was acknowledged there and had no effect. Any other replica said `stale_token`.

## Cause

Only an edit without an id waited for the list. Against an empty object, an empty token passed for current.

## Fix

Any edit that takes, and has neither a token nor `only_seen`, waits for the list.

## Test

`tests/cases/core-07-refilling-node-takes-a-blind-removal`.

## Cost

Such an edit waits for up to a second at a node that is refilling, or has not verified the list since its start.
