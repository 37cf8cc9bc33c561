# A joiner that waited took connections and answered nothing

## How it showed

A node that had joined got a new disk while the node in its `join` was down. Clients that knew its address connected,
and waited until they gave up.

## Cause

Its ports were bound, but the lobby served them only for founders, so that a joiner's `/livez` would not pass before it
had joined.

## Fix

The lobby opens for every node, once it has had to wait or after three seconds. It answers `no_replica`, and a joiner's
`/livez` gives 503 until it has joined.

## Test

`tests/cases/members-02-waiting-joiner-hangs-clients`.

## Cost

A request that reaches a node while it joins is refused, where it used to be held until the node served.
