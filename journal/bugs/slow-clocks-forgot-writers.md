# Two minutes of slow clocks made a list forget its writers

Status: fixed.

## How it showed

A test of edits set the clocks of three regions back by two months, for two minutes. A phone had sent numbers 1 and 3 to a list.
Minutes later its number 2 was acknowledged, and showed at no replica. On another list, its repeat of an add that had been bought counted again.

## Cause

A collection notes the day on which a writer was last heard, and forgets the writer 31 days later. That day was to be the latest that the date could be.
But it came from the wall clock and the horizon of ids, and both fall back with slow clocks. Once they were right again, the writer looked two months old.

## Fix

The day is also no earlier than the time that the node believed before, or than the ids that it has forgotten (`Expiry::latest`). 
A second test showed that both still fell back where no outcome had expired yet, since a node then gives its belief up at once. So it now remembers what it gave up, until it stops.

If all clocks are slow at a cluster's founding, the nodes believe them, and no later time is known. The correction is then a leap ahead, and looks just like time spent down.
So a leap now counts only after further running time (`Expiry::lasting_horizon`). The forgotten times of ids already record that, on disk: each leap begins a new interval, which grows as the node runs.
A collection goes by the end of the last interval that is 31 days long.

## A leap that is hidden

A test of that fix showed that the earlier interval grows too, and meets the later one after as long as the leap was. Their sum then passes for running time.
So clocks that were 3 to 29 days slow still cost a writer some of its days. At worst, by reading, it keeps 16, where it used to keep one. To wait twice as long would mend that, but would keep every gap for 62 days.

When rot takes outcomes at every replica, the intervals are joined into one, since the lost ids may be from any time. That also hides the leap. It matters only within a month of such a correction.
To mend both, keeping running time apart would need a new field in the store and in messages, which was judged the greater risk.

On the new lattice a forgotten writer loses no edit, but its repeats still counted twice. Gaps no longer hold anything up there, so waiting longer costs only about 25 bytes for each writer.
A collection now marks a writer idle after 31 days and dates it anew, and a later one forgets it 31 days after that. One leap of any size shortens only one of the two periods. A single wait of 62 days would fail at a leap of two months.
Two corrections of all clocks within a month could still shorten both, if each is hidden as above.

## Test

`tests/cases/clocks-10-slow-clocks-forget-writers`, and `the_latest_time_does_not_fall_back_with_slow_clocks`.
For the founding: `tests/cases/clocks-11-slow-founding-forgets-writers`, `a_date_from_slow_clocks_at_the_founding_is_a_month_old_only_after_a_month`, and `a_cut_leaves_out_a_leap_of_the_clocks_until_the_cluster_has_run_for_a_month_since`.
For a hidden leap: `a_number_counts_once_for_thirty_days_whenever_slow_clocks_are_put_right`.
The story `a_numbered_edit_counts_once_for_thirty_days_and_a_gap_waits_as_long` now lets its cluster run for a scaled month after each long stop, so that the days still count. It demands the same answers.

## Cost

After clocks were believed that were ahead, writers and their gaps are kept until 31 days after that wrong date. Time for which a whole cluster was down counts only once it has run for as long again, or for 31 days, so they are kept longer then too. A restored backup can keep a gap for longer still; that was seen once, and not traced. No format or message changes.
