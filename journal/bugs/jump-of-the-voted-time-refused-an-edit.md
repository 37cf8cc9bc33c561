# An edit was refused as late in the instant in which the voted time jumped

Status: fixed.

## How it showed

CI found it: `clocks-10-slow-clocks-forget-writers` failed in its set-up, in about one run of eight on a busy machine.
It sets the clocks of three regions back by two months, and goes on editing. One edit got `overloaded` (`held_up`), though it had waited for microseconds.

## Cause

A node's time is its own clock, unless the regions outvote that. The first node stamped a request by this time, and its worker measured the
delay by it ([the rule](first-copy-in-a-paused-node.md)). If the vote changed between the two readings, the jump passed for a delay.

A call that was passed on had the same fault twice more. Its stamp could be from before the jump. And the sender passed a refused call on again only if the
*difference* between the two nodes' clocks had changed, which it has not when both follow the same vote.

## Fix

The first node measures the wait by the machine's own clocks, which no other region moves (`millis_since_taken` in `node/src/worker/delays.rs`).
It takes the longer of two readings: uptime, and the system clock, since uptime stands still while a machine is suspended.
A call that is passed on is stamped with the receiver's time less that wait. It is passed on again if the receiver's clock has changed against the sender's uptime.
`clocks-10` is unchanged.

A test showed that this let late copies through for one round trip longer [after a suspension](woken-machine-takes-a-late-copy.md). There the vote was slow when the time of sending was compared with it.
So for a call that says when it was sent, a forward jump of the vote still counts as a delay. It does at the door too, until the client has learnt the new time. That test's probe is refused again, 6 times of 6.

## Test

`tests/cases/clocks-12-jump-of-the-voted-time` makes the vote jump 32 times under a stream of edits. Without the fix it failed 4 runs of 4, with 1 to 10 refusals each.
It excuses refusals just after a request to that node took 2 s, and prints their number.
The unit tests are `a_jump_of_the_voted_time_is_no_delay` and the two that follow it.

## Cost

No format changes, and no clock is read more often. If a node's *own* clock is set forward by over 2 s while it has an edit in hand, that looks just like a suspension,
also where the vote used to hide it. The edit is then refused once if its id is not young, or if it is a decrease that says when it was sent. The libraries send it again.
