# Two minutes of slow clocks made a list forget its writers

Status: fixed, unless a shard also loses outcomes at every replica within a month of slow clocks at its founding.

## How it showed

A tester of edits set the clocks of three regions back by two months, for two minutes. A phone had sent numbers 1 and 3 to a list.
Minutes later its number 2 was acknowledged, and showed at no replica. On another list, its repeat of an add that had been bought counted again.

## Cause

A collection notes the day on which a writer was last heard, and forgets the writer 31 days later. That day was to be the latest that the date could be.
But it came from the wall clock and the horizon of ids, and both fall back with slow clocks. Once they were right again, the writer looked two months old.

## Fix

The day is also no earlier than the time that the node believed before, or than the ids that it has forgotten (`Expiry::latest`). 
A second tester showed that both still fell back where no outcome had expired yet, since a node then gives its belief up at once. So it now remembers what it gave up, until it stops.

If all clocks are slow at a cluster's founding, the nodes believe them, and no later time is known. The correction is then a leap ahead, and looks just like time spent down.
So a writer is now aged only by running time (`Expiry::lasting_horizon`). The forgotten times of ids already record that, on disk: each leap begins a new interval, which grows as the node runs.
A collection goes by the end of the last interval that is 31 days long.

## What is open

When rot takes outcomes at every replica, the intervals are joined into one, since the lost ids may be from any time. That also hides the leap. It matters only within a month of such a correction.
Keeping running time apart would need a new field in the store and in messages, which was judged the greater risk.

## Test

`tests/cases/clocks-10-slow-clocks-forget-writers`, and `the_latest_time_does_not_fall_back_with_slow_clocks`.
For the founding: `tests/cases/clocks-11-slow-founding-forgets-writers`, `a_date_from_slow_clocks_at_the_founding_is_a_month_old_only_after_a_month`, and `a_cut_leaves_out_a_leap_of_the_clocks_until_the_cluster_has_run_for_a_month_since`.
`known_issue_a_writer_dated_by_slow_clocks_is_forgotten_early_if_outcomes_are_then_lost` shows what is open, by the nodes' dates alone.
The story `a_numbered_edit_counts_once_for_thirty_days_and_a_gap_waits_as_long` now lets its cluster run for a scaled month after each long stop, so that the days still count. It demands the same answers.

## Cost

After clocks were believed that were ahead, writers and their gaps are kept until 31 days after that wrong date. Time for which a whole cluster was down counts only once it has run for 31 days again, so they are kept longer then too. No format or message changes.
