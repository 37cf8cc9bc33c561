# A client that was alone was shed for taking more than its share

Status: fixed

## How it showed

One client filled one list in batches of 3,500 adds, and waited for each batch. No other list was in use. Over half of its adds got `overloaded`.

## Cause

A worker sheds a flow's excess once its queue has been late for 100 ms, and then stays wary for a second. Each batch took over 20 ms, and so renewed that.

## Fix

A flow that has been alone for a second is shed only once its requests have waited for 200 ms (`admission/shedding.rs`).
The time for which it has kept the queue late does not count against the next flow that comes.

## Test

`a_lone_client_that_waits_for_each_long_batch_is_never_shed` and `a_lone_flood_is_shed_and_a_neighbour_that_comes_late_is_not`.

## Cost

The first requests of a neighbour can wait for about 200 ms behind a flood that had the worker to itself.
