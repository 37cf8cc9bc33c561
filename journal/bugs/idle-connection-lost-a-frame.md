# Closing an idle connection lost the frame that was on its way

Status: fixed

## How it showed

Twice in an audit, the few requests that a node passed on at one instant got `unknown` after 4.7 s, with no fault on their way.
Those runs were not traced. The cause below fits them, and was found by reading.

## Cause

A node reset a connection that had been idle for 30 s, or for 3 s if it had a newer one to the same peer. The peer might still count it as
its current one. Whatever it wrote in the last round trip was lost, and since its next frame got through, nothing was sent again.

## Fix

The node ends only its own half, and reads on until the peer closes the other. It resets the connection after two or three more idle seconds.

A frame is still lost if it waits in the peer's queue at the instant of the close, which is microseconds rather than a round trip.

## Test

`a_frame_that_is_on_its_way_when_its_connection_is_closed_as_idle_arrives` in `crates/transport/src/line.rs`.

## Cost

An idle socket stays open for a round trip longer. No format or message changes. Not measured.
