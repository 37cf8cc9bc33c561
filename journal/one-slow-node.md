# One slow node

## The question

In [the first run at full size](whole-peak.md#the-run-at-full-size), two groups of five nodes stayed overloaded for as long as the load lasted.
Their metrics show something that our first reading missed: some links carried 0.3 MB a second, where sound ones carried 4 to 8, and their senders dropped frames.

One machine does not show that. With 60% of one node's core taken away in bursts, that node shed its clients, but no link slowed.
So five machines at a third of the peak are to answer: what holds those links back, and does a group recover once that is cured?

Every figure here is from a single run of the `quick` profile, on virtual machines of 8 cores whose hosts have other tenants. Those took anything from
nothing to 45% of a machine, and differently in each run, so only large differences mean much.

## The controller took a busy machine for a full link

On calm machines, the group carried its load with no failure. So we took 55% of north's CPU away, in bursts of 4 ms, and 20 to 30% of the others'. That brought the collapse back.
The window from central to north fell from 900 KB to 30, with no packet lost. The least delay of a round was 0 to 18 ms over the base, and the controller tolerated 8.

Three things made that a ratchet. Each cut went to the delivered rate times the *base* round trip, though packets took longer. A sender that woke late lost the time, since pacing
saved up only 4 ms. And growth after a cut is slow, so the next false alarm came first.
On one machine, packets cross no tunnel that shares the starved cores, so some packet of each round was always quick.

A queue delays the packets of a round alike, and a busy machine does not. So the spread of a round's delays, beyond 3 ms, now counts as *noise*. It widens the tolerated queue, the cut and
the pacing's credit. A round that loses over 0.5% of its bytes gets no such excuse, so a short queue that is shared with TCP is still yielded.

| In the model of `congestion/tests.rs` | Stalls of up to 10 ms | Up to 30 ms | Queue on a capped link, of 8 ms allowed |
|---|---|---|---|
| Before | edits wait 8.4 s | not run | passes |
| Tolerate 8 ms plus four times the running mean of the noise | passes | 1.6 s at the onset | 8.4 |
| The same, but noise rises at once | passes | passes | 9.2 |
| **Tolerate 8 ms or five times the noise, whichever is more** | passes | passes | passes |

Of the rows of [bad links](full-links.md), [two were measured again](three-commits.md#bad-links).

## Clients failed though four regions had room

A retry after `overloaded` had to be earned by twenty answers. Now it is free while the whole node is too busy and most of the other replicas are not, and
the node's lists leave it by degrees, as they return after an outage. A node that stays overloaded also hands its shards to other leaders.

| | Before | After |
|---|---|---|
| One machine, with 60% of one node's core taken for 25 s: failed calls | 188,036 | 0 |
| Claim p99 there, ms | 561 | 369 |
| Five machines, slowed as above, with the controller's change too: failed calls after the warm-up | 883,000 | 646 |
| Frames dropped there, each second, by a node | up to 5,900 | 0 |

At first a node handed on its shards at the first shed call. A cold start then made four of five nodes shed for a moment, and all shards went to east, the worst place, for two minutes.
An overload must now last, or return, over 8 s.

## A way round a busy node

A node that answered 2 s late looked like a link that carries only heartbeats. Its traffic then went round by a third node for 30 s, and doubled what that one sent.
The transport now ignores that verdict while the direct connection carries long frames both ways. It was not timed by itself.

## Lists came back too soon

Twenty seconds after a restart, a node had all its lists back, and checked 12,000 a second with four peers each. Its catch-up, which costs a fifth as much for a list, got 2,000 a second.
The peers shed, and their calls went to the node that was behind. Lists now return in 8 s at best, but only while nine reads in ten are quick.
A session's missing edits are again asked first of the replicas that took them, which [showed no gain](whole-peak.md#the-run-at-full-size) while the links were collapsed.

After a cut of two minutes, west had failed up to 75,000 calls a second for a minute. With these two changes and the last, after a cut of one minute, it failed none. They were not timed apart.

## Workers waited for the connections' locks

Nodes shed while their workers used 60% of their cores. Of a worker's context switches that we could attribute, two thirds were at a contended lock, mostly that of a connection.
Its holder encrypts, calls the kernel, and on a full link compresses. A virtual core that has gone idle takes about 0.2 ms to wake.

A sender now compresses by itself, and leaves its frames for whichever thread holds the lock.

| North is cut off for 55 s | Before | After |
|---|---|---|
| Claim p99 of the whole run in west, central, south and east, ms | 549, 467, 330, 295 | 238, 211, 171, 202 |
| West's worst ten seconds, ms | 1,090 | 348 |
| Time that west's workers waited for a core after the heal | 21% | 6% |

In the first run, central lost a third of its time to other tenants during the heal, so some of the gain is luck.
