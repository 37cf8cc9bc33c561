# A link that had flapped gave way to a route that carried only heartbeats

Status: open. No fix has been tried. Claims wait, and nothing is lost.

## How it showed

Found by the simulator, on a build between commits: "a node did not rejoin three that count". A node had just crashed several times. For four seconds its frames for ordering to and from two peers did not arrive, though the direct links were sound.

## Cause

A steady route is preferred to an unsteady one, even if it is blocked (`choose` in `mesh/src/route.rs`). The frames took the time of a way round, and arrived just as a third node's queues had drained.

## Fix

None. Preferring the route that is not blocked is the obvious try, and would have to be held against links that still flap.

## Test

`known_issue_a_link_that_has_flapped_is_used_if_the_way_round_carries_only_heartbeats` in `crates/sim/tests/bugs/ordering.rs`, beside the same story without the flaps.

## Cost

None.
