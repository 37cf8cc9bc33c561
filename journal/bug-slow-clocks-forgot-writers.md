# Two minutes of slow clocks made a list forget its writers

Status: fixed

## How it showed

A tester of edits set the clocks of three regions back by two months, for two minutes. A phone had sent numbers 1 and 3 to a list.
Minutes later its number 2 was acknowledged, and showed at no replica. On another list, its repeat of an add that had been bought counted again.

## Cause

A collection notes the day on which a writer was last heard, and forgets the writer 31 days later. That day was to be the latest that the date could be.
But it came from the wall clock and the horizon of ids, and both fall back with slow clocks. Once they were right again, the writer looked two months old.

## Fix

The day is also no earlier than the time that the node believed before, or than the ids that it has forgotten (`Expiry::latest`). Neither falls back in a cluster that is over an hour old.

If all clocks go slow in a cluster's first hour, the nodes take the earlier time for the wrong one. The correction is then a leap ahead, which is believed after a day.
That is one of [the limits of wrong clocks](../docs/guarantees.md#errors-and-retries), since it cannot be told from clocks that were right and leapt.

## Test

`tests/cases/clocks-10-slow-clocks-forget-writers`, and `the_latest_time_does_not_fall_back_with_slow_clocks`.

## Cost

After clocks were ahead for over an hour, writers and their gaps are kept until 31 days after that wrong date. No format or message changes.
