# A list's stamps stayed in the future after the clocks were put right

Status: fixed, unless [all clocks are ahead](../limits.md).

## How it showed

Found in a test of the core. Three clocks of five were a year ahead for five seconds and one claim. Ten minutes after all agreed again,
that list's new stamps were still a year ahead of those of later outcomes on another list. One wrong clock of five does not do that.

## Cause

A stamp is the asker's voted time, or one more than the list's last stamp if that is higher (`step` in `replica/src/order/entry.rs`). Other lists never learn of it.
The audit cannot see this, since it does not compare stamps with real time after any change of a clock.

## Fix

An attempt let a stamp go back to the asker's time if the list's last was over an hour ahead. The first list's stamps then fell by a year.

We then held that the stamp cannot be prevented, since most clocks being ahead looks like the others being behind. That was wrong: a running node knows which of them leapt.
And a stamp that is too low does no lasting harm. So a stamp follows no leap that some region disputes (`Expiry::stamp`). A leap of under a minute still shows, for as long.

That failed if all nodes restarted under the wrong clocks, since none had then seen the leap. They now follow the slowest clock, unless it is behind the time on their disks.
If that one is slow by less than the outage lasted, stamps lag by as much until it is put right.

## Test

`most_clocks_that_leap_ahead_leave_no_trace_in_the_stamps` in `crates/sim/tests/bugs/ids.rs`.

## Cost

If all clocks were slow and only most are put right, stamps can lag while the last one disputes it. They still rise along each list.
