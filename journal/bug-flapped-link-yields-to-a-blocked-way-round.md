# A link that had flapped gave way to a route that carried only heartbeats

Status: open. A fix was tried, and does not cure the story. Claims wait, and nothing is lost.

## How it showed

Found by the simulator, on a build between commits: "a node did not rejoin three that count". A node had just crashed several times. For four seconds its frames for ordering to and from two peers did not arrive, though the direct links were sound.

## Cause

A steady route was preferred to an unsteady one, even if it was blocked (`choose` in `mesh/src/route.rs`). The frames took the time of a way round, and arrived just as a third node's queues had drained.

## Fix

A route that is not blocked now comes first. The seed, 1278, then runs as before up to that node's start, where one of the two peers' answers arrives in half a second, and it ends clean.
But its later faults are drawn anew from there, so that is no proof. The story still fails, for a reason that is not traced.

## Test

`known_issue_a_link_that_has_flapped_is_used_if_the_way_round_carries_only_heartbeats` in `crates/sim/tests/bugs/ordering.rs`, beside the same story without the flaps.

## Cost

Frames may take a link that still flaps, if every steady route seems blocked.
