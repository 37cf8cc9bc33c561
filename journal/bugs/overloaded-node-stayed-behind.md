# An overloaded node stayed behind after one pause

**Open.** Three trial builds helped too little. First seen [on 25 machines](../overload-that-spreads.md). A model testing the limits of load brought it down to four cores.

**How it shows.** A node has CPU for about three quarters of its clients' calls. It sheds the rest, and stays level with its peers.
After one pause of 10 s it falls further behind, from 125,000 edits to 260,000 in 35 s, in three runs of three. With a little CPU to spare it is level within a minute.

**Cause** (measured in a build that logs each lane's time and queue).

1. For 15 to 20 s no list is even listed. Resent changes stand in the bulk queue, which has a 24th of the time, and the listings wait behind them. `should_leave_source` blames the sources for that.
2. After that each iteration of the worker takes about 300 ms, and `Host::pull` can refill its window only once or twice in each.

| Tried, one run each | Lists copied a second | Edits behind, in the last 20 s |
|---|---|---|
| Nothing | 122 to 229 | 100,000 more |
| Half of the time for bulk frames, and a window of at least 256 | 311 | The same |
| A window of at least 2,048, and as many in an iteration | 563 | 40,000 fewer |
| That, and an equal share for bulk frames | 501 | The same |

**To try.** Begin no catch-up for a gap that resent changes will close, and merge those at the live lane's share. Count the node's own queue before leaving a source. Bound an iteration's length.

**Test.** `catch-up-09`, which is run by hand: it sizes an overload from the machine's speed, and needs four quiet cores. CI has no test of this.
