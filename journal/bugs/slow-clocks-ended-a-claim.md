# Two slow clocks of five ended timed claims at once

Suspected by a model that reviewed the code, and shown by another on real processes.

**How it showed.** Two regions were an hour slow. A node of one restarted while a third region was down, so nothing outvoted its clock. Its claims of 600 s were over when they were won, and were won again.
The simulator had also seen a claim of 2 s end after 0.3 s, when all monotonic clocks leapt.

**Cause.** The time counted from the coordinator's clock, and was judged by the leader's. And the regions' votes are offsets from the uptime, so they leap with it until the next heartbeats.

**Fix.** The leader puts into the operation the latest that the time may be by the vote, and the claim counts from that. It ends by the earliest (`host/passed_time.rs`), which follows a leap only once that has lasted for 1.5 to 3 s.

| Option | Why not |
|---|---|
| Start from the later of the two nodes' clocks | Both may be slow |
| Refuse timed claims while the vote is split | A claim that ends late is allowed, and serves the shopper better |
| Raise the operation's stamp | Two slow clocks look just like two fast ones, and a stamp that is ahead stays so. Format 4 has no other room, so it does this, but by a minute at most: without that cap, two clocks that were a year fast dated lists a year ahead (`afterfix-14`). So the bug remains until the upgrade is finalised |

A first form also ended no claim ahead of the stamp's time, which follows no disputed leap. A model that tried to break it put all clocks right while a region was down, and claims of 2 s then lasted ten minutes (`afterfix-10`). Both ends now go by the vote alone.

**Tests.** `a_slow_minority_of_clocks_ends_no_claim_early_at_a_node_that_cannot_tell_which_are_right`, `a_leap_of_every_uptime_ends_no_claim_early`, and the case `leads-02`.
The checker had excused every early end in a run in which any clock was ever 10 ms off. It now does so only once most regions have had a wrong clock, and never for a leap of the uptime.

That check at once failed 2 of 200 seeds with `clock-leaps`. In one the uptimes leapt twice, and each leap counted as the time for which a vote must last. In the other a node's two clocks leapt together. Neither counts now.

**Cost.** A timed claim's entry has ten more bytes, in format 5. It ends about one trip between regions later, and later by a fast clock's lead if the leader cannot outvote that.
