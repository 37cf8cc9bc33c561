# A link that had flapped gave way to a route that carried only heartbeats

Status: fixed

## How it showed

Found by the simulator, on a build between commits: "a node did not rejoin three that count". A node had just crashed several times. For four seconds its frames for ordering to and from two peers did not arrive, though the direct links were sound.
Seed 5042728 of `c538134` is another case. A node that had just restarted sent to two peers through other nodes, over links that were still draining, and took over 5 s to rejoin.

## Cause

A steady route is preferred to an unsteady one, even if it is blocked (`choose` in `mesh/src/route.rs`). The frames took the time of a way round, and arrived just as a third node's queues had drained.

## Fix

Once a way has failed, the direct link is tried next, steady or not: see [trying every way](../trying-every-way.md).

Earlier, `5469f3f` preferred the route that is not blocked. The seed then passed, but only by drawing its later faults anew, and the story still failed for a reason that is not traced. So it was undone.

## Test

`a_link_that_has_flapped_is_used_if_the_way_round_carries_only_heartbeats` in `crates/sim/tests/bugs/ordering.rs`, beside the same story without the flaps.

## Cost

None.
