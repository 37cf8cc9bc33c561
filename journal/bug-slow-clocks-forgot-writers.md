# Two minutes of slow clocks made a list forget its writers

Status: fixed, but for clocks that are all slow at a cluster's founding, or at a restart before it has forgotten any outcome.

## How it showed

A tester of edits set the clocks of three regions back by two months, for two minutes. A phone had sent numbers 1 and 3 to a list.
Minutes later its number 2 was acknowledged, and showed at no replica. On another list, its repeat of an add that had been bought counted again.

## Cause

A collection notes the day on which a writer was last heard, and forgets the writer 31 days later. That day was to be the latest that the date could be.
But it came from the wall clock and the horizon of ids, and both fall back with slow clocks. Once they were right again, the writer looked two months old.

## Fix

The day is also no earlier than the time that the node believed before, or than the ids that it has forgotten (`Expiry::latest`). 
A second tester showed that both still fell back where no outcome had expired yet, since a node then gives its belief up at once. So it now remembers what it gave up, until it stops.

## What is open

If all clocks are slow at a cluster's founding, the nodes believe them. So, by reading, do nodes that restart while they are slow, if no outcome has expired yet. The correction is then a leap ahead, which is believed after a day,
and the writers from before it look as old as the leap was long. To the nodes that is the same as machines that were suspended for so long.
Ageing writers by running time alone would mend it. That changes what a collection carries, and has not been tried.

## Test

`tests/cases/clocks-10-slow-clocks-forget-writers`, and `the_latest_time_does_not_fall_back_with_slow_clocks`.
`known_issue_a_writer_is_forgotten_early_if_all_clocks_were_slow_at_the_founding` shows what is open, by the nodes' dates alone.

## Cost

After clocks were believed that were ahead, writers and their gaps are kept until 31 days after that wrong date. No format or message changes.
