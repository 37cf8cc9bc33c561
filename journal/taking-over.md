# Taking over from a silent leader

## The problem

When a region that led half of the shards went silent, the worst ten seconds had a p99 of 627 ms, against a target of 350.
A node that froze for 300 ms in every ten seconds gave the others a p99 of 262, against 190.

## Noticing sooner

In the simulator, a claim that entered just as its leader fell silent took 758 ms. Three waits made that up:

| Wait | Change | The claim |
|---|---|---|
| The mesh calls a node down 250 ms after a missed heartbeat | A leader is replaced once it is *silent*: 70 ms late, plus four times the link's jitter, with no word through a relay. A majority must see that | 728 ms. The election came 175 ms sooner, but the new offer polled the old leader, and waited for it |
| That poll, and Raft's round trip to probe each follower before a new leader's second entry | Silent nodes are not polled, and a new leader sends at once | 509 ms |

Jitter grows on busy machines and lossy links, so there the old timeout still rules. The pre-vote stays, at a cost of 90 ms: without it, one lost heartbeat would unseat a leader.

## A leader that wakes

That made a 300 ms freeze worse than a death: on real processes its claims waited 1,000 to 1,400 ms. So stories learnt to time a stream of claims.
These are of 16 shards, 400 claims a second, and a leader of half of them that freezes. Each cell has the longest wait in ms.

| The freeze lasts | 150 ms | 200 | 250 | 300 | For good |
|---|---|---|---|---|---|
| As above | 265 | 315 | 1,151 | 1,150 | 545 |
| Pre-votes are granted unasked, and whoever grants one puts off the leader's appends | 557 | 506 | 506 | 489 | 518 |
| Only from a third of a round trip later; the leader's return calls it off until then | 265 | 507 | 506 (at 260) | 489 | 517 |
| **The same, with fixed times for both** | 265 | 507 | 508 (at 260) | 489 | 516 |

- **The cause** was that the woken leader appended its queued offers just before the vote requests arrived. The candidate lost to the longer logs, and all then waited a whole step of the election.
- **The second row** cures that, but turns a stall of 150 ms into a takeover. Stalls are far commoner than deaths.
- **The third** held only with these delays. With west leading and east standing, a freeze of 100 ms cost 963: the candidate decided before its voters had begun to put anything off.
  Fixed times are the same for everybody, since each counts from when the same heartbeat was due.
- **Not built:** a loser that asks the best log to stand at once, which on paper gives 750 ms; and a woken leader that holds back by itself, whose workers may run before the thread that notices the pause.
  Heartbeats every 25 ms would gain 37 ms on average, and take more stalls for deaths.

**A second wave.** After a takeover, claims waited up to 500 ms once more. The new leader sent its first entries again with each proposal, and `raft` drops a whole append that begins
below the follower's commit. A coordinator often commits before its leader, so it lost entries and had to reject its way back. Followers now skip the part that they have committed,
and the leader sends once for each batch. With the second row, 58 claims waited over 200 ms where 92 had.

## Logs of different lengths

With ten hot lists, pausing their leader still stalled them for up to 2 s. A busy leader is stopped in mid-broadcast, so the first candidate may lack entries that others have, and each
further one waited its turn. In stories where two or three followers lack the last appends, the longest wait was 1,210 to 1,520 ms. The unasked grants name their logs, so the first candidate
now tells the longest to stand at once: 700 to 790.

## The wait for reports

Once the frozen node led nothing, west's claims still waited 350 ms for its reports. The wait followed the second worst seat's worst report, and one lost packet, at 0.01% loss,
made a report 208 ms late every half minute. Now one report in 2,000 may miss it. By itself that took the other regions' p99 from 250 to 204.

## Still slow

When a node restarts, replicas learn of its incarnation at different moments, and drop each other's Raft messages in between. For a quarter of a second, claims then wait up to 470 ms in a story,
and up to 1,200 beside ten hot lists. Accepting those appends would change invariant 3, and has not been modelled. The leader now [sends them again at once](hot-list.md).

## Handing back

After a heal, leaders went back to the best regions within 12 s. That delayed 2% of claims by 150 ms and more, to spare the rest 10 to 25. A leader that is within 50 ms of the best now has 75 s.
With the changes above, the p99 from 3 to 30 s after a heal went from 297 to 182.

The figures on real processes so far are single runs on a busy machine, at real-time priority, with the claims of scale 0.03, fewer edits and reads, and folders in memory.

## On a quiet machine

`bf0c6db` and `0f019b4` took turns, three times, at scale 0.05. The later commit has much else beside these changes. The host took CPU away in four runs of the six,
and in every run of `silent-regions` the generator was late. [Another entry](three-commits.md#the-figures-that-these-replace) has the method, and the later commit's figures.

| In ms | `bf0c6db` | `0f019b4` |
|---|---|---|
| A frozen node: the others' p99 | 274, 260, 281 | 185, 215, 216 |
| A silent region: worst 10 s | 614, 602, 578 | 258, 295, 367 |
| p99 while it is away | 183, 274, 334 | 220, 246, 270 |
| A second region: worst 10 s | 942, 1,147, 1,012 | 655, 606, 500 |
| p99 from 3 s after they return | 259, 506, 412 | 614, 326, 430 |

The takeover's gains hold. **The gain after a heal does not show here**, where the returning nodes have six times the edits to catch up on. That was not traced.
Slower handovers also spoilt the count of a claim's bytes in `tombstones`, which now waits for them to end.
It then failed once more, by a burst of about 50 KB that was not traced. The median of three groups of two lists was noisier still, and failed three runs of six.
So the test takes the mean of twelve lists, where it took four. A burst counts a third as much, and so would an excess on only one list. [A count for each shard](counting-a-claims-bytes.md) now catches that.

## A wait that outlasted its reason

While most replicas ail, a candidate's wait is reckoned in steps of up to 4.5 s. In seed 3003 `--with apps` they were well again three seconds later, and the only replica that could win
still waited four more. A wait is now reckoned anew when the step has shrunk to under a quarter.
