# Right ids are refused as too far ahead

Status: fixed.

## How it showed

A review of [the simulator's allowances](../narrowing-the-simulators-allowances.md) found it. No seed or story had [the limit on ids from ahead](ids-from-ahead.md).
With it, 280 of 1,500 seeds `--with clock-leaps` refused a right id. Most did so while most clocks were far behind, or just after, which is as documented.
But about 30 did though most clocks had never been so slow. And in one a connected majority with right clocks refused claims for as long as it was watched.

## Cause

A replica judges the id whenever it can order, and takes its clock for a majority's then. Twice it is not:

- When a node's monotonic clock leaps, it drops all regions' votes on the time, and goes by its own wall clock until it has new ones. It can still order meanwhile.
- A region's vote stands until that region is heard directly. If three clocks were slow, two of those regions are cut off, and the third is reached only through a relay, the slow votes stay a majority after that one is put right.

## Fix

A replica that would refuse an id, but lacks a majority's votes, now waits for them (`replica/src/order/ask.rs`). After 3 s it goes by its own clock, as before.
So a node that hears no clocks for longer, as behind a relay, can still be wrong. Ids that were taken before are not affected. A bare majority's votes needed [one more fix](bare-majority-believed-a-slow-clock.md).

For the second, votes of regions that are not heard now cannot hold the limit below the clocks that are (`unpassed` in `mesh/src/clocks.rs`). That needs no rule for how old a vote may be.

## Test

In `crates/sim/tests/bugs/ids.rs`, `one_slow_clock_gets_no_right_id_refused_just_after_a_leap` and `right_ids_are_taken_while_a_clock_that_was_put_right_is_reached_only_by_a_relay`.
Each has a twin without the leap or the relay, which passes.

## Cost

At a node without those votes, the refusal of an id that really is over a day ahead comes up to 3 s later.
