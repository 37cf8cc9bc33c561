# Going back to a restarted node by degrees

**The problem.** At full size, a region that lost power for 30 s was taking edits again two seconds after it started, and so
all its clients came back at once. Each node then had an empty cache, a log to replay, a catch-up to do, and a fetch from its peers
before the first read of every list. For six seconds it shed most calls. Clients' retries are rationed
([why](shedding-overload.md)), reads used up the ration, and 10,000 claims failed that any other region would have taken.
A scaled run had shown nothing, since its nodes had time to spare.

**The options.**

| Option | |
|---|---|
| Report ready only when caught up | A node must take edits at once, and a region behind a cut never catches up. |
| Give clients more retries | It triples the load in a real overload, and the swamped node still holds up every claim that it witnesses. |
| **The client returns a few lists at a time, over 20 s** | It needs nothing of the node, and a list moves back only once. |

**The choice** is the last (`client/src/ramp.rs`), and ordered operations now have a ration of their own.
At first they shared the reads' earnings, which [cost a real overload dearly](shedding-overload.md#the-second-look).

| `scenarios/peak-failure.toml` at full size, one run each | Calls that failed as `overloaded` | Failed claims | Worst ten seconds, p99 |
|---|---|---|---|
| [Before](reports/peak-failure-full-size-first.json) | 918,658 | 10,416 | failed |
| [After](reports/peak-failure-full-size-second.json) | 29 | 171 | 852 ms |

The first run cut real power; the second paused the processes, killed them and dropped the kernel's caches.

None of the 171 failed at a restart. They ended as `unknown` when the region went down. We believe that these were under way at that
moment, in sessions whose last edits never left, so that every retry got `session_unreachable`. The report has since learnt to count
that kind apart, and in six small runs there was no other. In [the last run at full size](reports/peak-failure-full-size.json),
90 of 109 were of that kind. The other 19 we have not traced.

**What it costs.** For 20 s after a restart, some reads and edits go to the next region that could have stayed at home. A load
balancer in front of HTTP needs a slow start of its own.

**Python and TypeScript** do the same more simply. They already avoided a failed node for 5 s; now each list stays away for up to
20 s more, by the hash of its name. They have no standing connection, so they cannot tell a restart from a hiccup, and they do not
slow the return if the node sheds. A test checks how their lists return; they have not been run under load.
