# Silence is not loss: what to do when a lane is full

**The problem.** In `scenarios/backlog-ragged.toml` a region heals over narrow links, and crashes in mid-merge. After its
restart its claims failed for as long as the load lasted, and everyone else's took 500 ms. No answer was wrong.

Counting bytes by kind of message showed why. The link took 750 kB/s. The restarted node asked all four peers for every list
that was read, on the claims' lane, and each sent the whole list. That queued for seconds. Heartbeats have a connection of their
own, so every peer still looked near and well, and every timeout went by a round trip of 150 ms. So claims were offered again,
1,300 times a second for 100 claims, and each offer made the leader fetch again: 2.3 MB/s of answers, for ever.
We had written "any message may be lost", and had forgotten that TCP mostly does not lose them. It only makes them late.

**The options.** Scale 0.02, links of 6 Mbit/s, a cut of 60 s, a crash 4 s after the heal, on machines of 8 cores
([report](reports/jammed-lanes.json)). The load ends 70 s after the heal.

| | Calls that ended as `unknown` | All alike after | Claims' p99 in mid-merge |
|---|---|---|---|
| As it was (`851c38e`) | 4,877; 5,000 | 126 s; 115 s | the region's own fail |
| Fewer fetches while catching up, and longer timeouts. Not kept | no cure | 79 s, in a like run | the same |
| Each lane's queue is measured | 52 | 78 s | 180 to 430 ms |
| Live changes are also merged behind a gap (**kept**) | 47; 50; 41 | 69 s; 62 s; 70 s | 180 to 340 ms |

Guessing at the queue from the catch-up's own window was the wrong turn: it shows the bulk lane, and only once a catch-up runs.

**The choice.** A busy lane carries a probe ten times a second, which comes back by the same lane (`host/queues.rs`). Then:

- Timeouts include the queue, so nothing is asked again while it is still on its way.
- A fetch that no claim or session waits for goes by the bulk lane, and not at all while any lane to that peer is jammed.
- A read after a restart asks the nearest peer first. The others then have little to add, so a list crosses once and not four times.
- A witness whose lane is far slower than a majority's is left out, and named in `unheard`. It would have been late anyway.
- A gap in a stream is seldom a gap in one list. So a list that has been fetched once stays current from the live changes,
  which used to be put aside until the whole shard had caught up.

**What failed.**

- Probing went on for as long as a lane was slow, so over a link with much jitter idle replicas never fell silent. The
  simulator found that in 54 of 3,000 seeds. Now only traffic starts a probe.
- At first every jammed witness was left out. In an overload all are jammed, and three claims in four named a region as unheard,
  against one in fifteen before. That also made `overload_succeeded_vs_best` look like 0.98. Judged against the majority, it is
  one in ten, and 0.72 to 0.74. That had [other causes](shedding-overload.md#the-second-look).

## Holding the claims' ratio on such a link

Without the crash, the other regions' worst ten seconds should stay within 1.25 times their usual p99. Live traffic takes
half of the link ([report](reports/narrow-links.json)).

| Each with those above it, unless dropped | Claims | All alike after |
|---|---|---|
| As above | 2.21× | 37 s |
| [A returning witness is probed first](backlog.md#the-wrong-guess-and-the-two-real-causes) | 1.65× | 40 s |
| Raft's old entries go by the bulk lane. We blamed them for a bump late in the merge, wrongly. Dropped | 1.83× to 2.17× | 37 to 39 s |
| Bulk frames get a slice of each turn | 1.67× to 1.69× | 37 to 38 s |
| The window yields to a queue in the claims' lane, and old changes are not sent again (**kept**) | 1.49× to 1.56× | 34 to 37 s |

The bump was the catch-up filling the link: it put up with 150 ms of queue, and the link shares its room evenly among the lanes.
And a quiet shard kept its sent changes for a minute and not 15 s, so a heal began with five seconds of useless resending.

**What it leaves.** The target is missed. For the first seconds, the listings fill the link, and about one claim in a hundred meets
an edit that has not crossed yet. A crash in mid-merge adds the half second in which claims wait for the dead node.
