# A leader kept its shard while only its heartbeats got through

Status: fixed

## How it showed

In the simulator, a leader's frames were dropped, or crawled at 500 bytes a second, while its heartbeats passed. The other
four regions were connected, and every claim ended as `unknown` for as long as that lasted.

## Cause

Heartbeats have a connection of their own, and only they decided whether a leader was gone.

## Fix

A replica whose request is undecided after 700 ms probes the order lane to its leader, and so does one that is asked for a
pre-vote. A leader whose probe takes two seconds more than the round trip counts as failed, if a majority remains without
the blocked seats. A follower that hears the leader well gives it up too, if it is asked for a pre-vote and then waits three
seconds for a commit. Only the timing of elections changes, on which safety never rests.

If the leader can still commit, another leader is no cure, since each may have a replica that is cut off from it in this way.
So that replica also tells the mesh, and for 30 s both ends send all their frames through a relay. Nobody's health changes, and without a
steady relay the link stays in use.

The way round may be blocked too. Then [the next is tried](../trying-every-way.md).

## Test

In `crates/sim/tests/bugs/ordering.rs`: `a_leader_whose_frames_are_lost_while_its_heartbeats_pass_is_replaced`,
`a_leader_whose_lanes_crawl_while_its_heartbeats_pass_is_replaced` and
`a_follower_that_still_hears_a_leader_without_a_majority_votes_for_another`.
The way round is tested by `a_replica_orders_though_only_heartbeats_pass_between_it_and_its_leader`, and in `crates/mesh/tests/network/relays.rs`.
`a_replica_orders_though_only_heartbeats_pass_by_its_way_round_too` needs a third way round.

## Cost

Up to ten small probes a second from each worker to a leader, while claims are slow or an election is asked for. Such a
failover takes five to eight seconds, so the first claim ends as `unknown`. A leader whose queues an overload holds above
two seconds may now be replaced too, or be reached through a relay for 30 s. A link that stays blocked holds up claims for about
three seconds in every 33. Heartbeats have one more byte, and each offer of a route too. Not measured on real processes.
