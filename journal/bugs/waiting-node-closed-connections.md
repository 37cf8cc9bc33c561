# A waiting node closed connections without saying so

Status: fixed

## How it showed

A node without a cluster refused a request of over 500 bytes with `no_replica`. The client's next request on that
connection got no answer, so it could not tell that this one had had no effect.

## Cause

The refusal leaves the body unread, and the HTTP server then ends the connection.

## Fix

Those refusals carry `connection: close`.

## Test

`a_waiting_node_says_that_it_closes_the_connection_of_a_request_that_it_has_not_read`.

## Cost

Each request to a waiting node takes a new connection.
