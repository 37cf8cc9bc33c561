# A restarted node kept to a jammed way, and did not rejoin

Seed 1580 on `d6e4a869` failed with "a node did not rejoin three that count".

## Cause

n1 had restarted often, so n0 and n4 distrusted their sound links to it, and sent by way of n2.
The order lane from n2 to n1 still had six seconds of frames queued from a narrow spell, while heartbeats passed.
Three of the four answers to `Rejoin` waited in that queue. A trace of each frame's hops showed it.

n1's probes found the lanes blocked. But a full link alone is no reason to go round, so the mesh was told only when a claim or an election waited for a leader.
A replica that has not rejoined follows none. The day's changes to routes, prods and pre-votes were suspected first, but the gap is in none of them.

## Fix

A replica that does not count yet has the mesh go round each blocked lane from which it awaits an answer.
The seed's trace is the same until 12.7 s, and the third answer then arrives at 13.3 s, three seconds after the start. It had not come by 15.4 s.
The story `a_restarted_replica_goes_round_the_ways_that_carry_no_answers` pins it.

Two things were left out, by reasoning and not by measurement:

- It sends no extra probes, since a lane to a peer that has just appeared is probed anyway.
- A founder in its first life does not go round. Dials are slow when hundreds of nodes start, and relaying would add to that.

Seeds [8335633 and 8308806](five-seeds-with-holes.md#not-mended) were not replayed with this fix.
