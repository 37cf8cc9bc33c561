# A session was called lost while a seat's next tenant had its edit

Status: fixed, also for a last copy at [a seat's earlier tenant](#an-earlier-tenant).

## How it showed

The simulator found it, with seed 6048716 on `823a3cc`. A node was rolled back, and answered `session_lost` for an edit of its earlier life. A replica had just got that edit.

## Cause

The last copy was at a successor: a node that was copying the shard, in order to take over a seat. It gets the live changes, but only the seats' tenants were asked. The tenant got the edit from that node just after it had answered.

## Fix

Just before a replica would say `session_lost`, it fetches the list from each successor too (`may_be_at_a_successor` in `spread/lost.rs`). If one has the edit, its answer brings it, and the request is served.
If one is out of reach or silent, or has changes of that origin waiting, the answer is `behind` or `session_unreachable`. A node that took over its seat after the earlier tenant had answered is asked as well.

The step is taken only where the answer was `session_lost`, and sends nothing unless the shard is moving or has just moved.

## An earlier tenant

A seat's earlier tenant was asked, but not waited for. If it was out of reach with the last copy of an edit that another node took, the session was called lost, and the edit merged later.
Found with a story, while looking for siblings. It is now waited for. The price is that every lost session of its shards gets `behind` until that node returns or is declared destroyed.

## A map that lags

A replica whose map did not yet name a successor did not ask it either. If no peer had heard that successor's progress, it said `session_lost`. A model that followed this lead showed it with a story.
From format 5 on, each answer to a fetch ends with the successors that its sender knows. One that the asker does not know counts like edits that are still pending there, so the session gets `behind` until the maps agree.
It costs a few bytes in each answer while the shard moves. A successor of which no seat has heard is like an edit that is still on the wire.
The test is `a_session_is_not_lost_at_a_replica_that_knows_of_no_successor`.

## Test

In `crates/sim/tests/bugs/moving.rs`. These four got `session_lost` without the fix:

- `a_session_is_not_lost_if_only_a_seats_successor_has_its_edit`
- `a_session_is_not_lost_while_a_seats_successor_is_silent`
- `a_session_is_not_lost_while_its_edit_waits_for_another_at_a_seats_successor`
- `a_session_is_not_lost_if_a_seats_successor_takes_over_while_the_seats_are_asked`

`a_lost_session_need_not_wait_for_the_end_of_a_move` shows that a true loss is still told. The stories replace the test that replayed the seed, which now passes.
`a_session_is_not_lost_if_only_a_replaced_node_out_of_reach_has_its_edit` covers the earlier tenant.

## Cost

While a shard moves, `session_lost` takes one more round trip. While its successor does not answer, a lost session gets `behind` instead, until that node is back or the move is called off.
If the seat's tenant is leaving and its dead successor is the region's only other node, nothing calls it off but `trellis node add` of that tenant. An attack on the fix showed that, and found no wrong answer.
