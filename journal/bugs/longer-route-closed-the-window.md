# A longer route closed the window

Found by a model that tested [the fix for sudden caps](sudden-cap-passed-for-a-cut.md#a-longer-route). When a round trip grew from 20 to 800 ms, edits were 12 to over 20 s late.

## Cause

A delay counted as a longer route only if it matched that of the very first slow round within 4 ms. That round has few packets, and in a trace it was 40 ms off.
The window was then cut in every round, down to 7 KB, until the base had aged after 10 s. From there it grew by a few percent a round. Two of one node's four links went so.

## Fix

A delay of over 100 ms also counts as the route's if it has stayed level while the flight fell by 30% (`Episode::has_outlasted_cuts`). A queue of the connection's own would have fallen with the flight.

## Test

`a_much_longer_route_holds_edits_back_for_a_few_round_trips_at_most`. On its noisiest link, edits waited 36 s before, and wait 4.7 s now.
With 600 ms added to all links under a hundredth of the peak, all twelve windows that were traced opened again within 7 s.

## What is open

The cut that tells a route from a queue still holds edits back, once. Between three real nodes under a light load, where the old rule found the step in four runs of four, the worst edit took 4.8 s before and takes 5.6 now.
The difference is the price of [not trusting the first guess](full-links-left-claims-in-doubt.md) with the whole window. In the benchmark, the p99 until all regions show an edit was still 7 s or worse; its probes cross the slow links too.

Taking a level delay for the route without a cut is unsound: behind a cap, a constant flight has a level delay too. `known_issue_a_much_longer_route_holds_no_edit_back`.
