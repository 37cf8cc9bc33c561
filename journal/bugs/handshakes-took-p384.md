# Handshakes took P-384

A client that offered X25519 first, as browsers do, was told to start again with P-384. That is a further round trip, and `ring` has no fast code for it. One thread shakes all hands, so it set the pace at which clients came back to a restarted node.

## Cause

Our first guess was that the ports for clients lacked [the order of groups](../hundreds-of-nodes.md) that the peers' port has. Giving it to them changed nothing: 1.6 ms a handshake, and still P-384.
`rustls` 0.23.49 takes the strongest group that both sides have, whatever the order of either. So by its code, the peers' handshakes took P-384 too.

## Fix

Peers no longer offer P-384. A port for clients reads the hello first, and has P-384 only for a client that offers nothing else, so none is shut out.

Following the client's first choice would spare the Rust client a round trip, since it offers P-384 first. But it would keep the cost on the thread that is the limit.

## Result

4,000 connections from eight Python processes, each with a full handshake and one request. The `quick` profile, on four cores that the clients shared, on a busy machine, four runs each:

| | Before | After |
|---|---|---|
| The node's CPU for each | 1.51 to 1.76 ms | 0.62 to 0.72 ms |
| Until all were in | 14 to 17 s | 7.4 to 10.5 s |

So the node needs 2.6 s of CPU for them, where it needed 6.7. That they are in within five seconds is not shown, since the clients were the limit here. Handshakes are still on one thread.

## Test

`field-19`.
