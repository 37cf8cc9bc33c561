# Why the hot list missed its targets

## The problem

On `9ba57768`, a list with 500 claims a second had a p99 of 332 ms, and of 1,065 while its leaders failed. It reached 4,716 claims a second of 5,000,
other lists' p99 rose 2.8 times, and 300 calls failed. Each slow claim in a `--history` was laid out by its time and region, and stories were traced for the messages.

## What was not the hot list's doing

- **Other lists' 2.8 times.** The same run with one claim a second on that list gave 2.7. Of five nodes, the one that fails leads half of all shards, or nearly all after an earlier failure.
- **4,716 a second** was mostly the report's error. With `--duration 85` the phase covers 5.64 of the six seconds that were counted, which gives 4,700.
- **The failed calls** are `session_unreachable` and `behind`. The background's sessions go on editing at the node that is cut off, and do not resend as a library's session does.
- **The failed claims of `silent-regions`** are alike. A node answers an add up to 10 ms before it sends it on. If it falls silent in between, the claim that follows is left in doubt, and no other node has its add.

## What was found and changed

Waits are in ms. A story's figure is its longest wait. Those of real processes are single runs on four busy cores, each with some of the other changes.

| Cause | Change | Before | After |
|---|---|---|---|
| Each offer carried all edits that the leader was not known to have, so bytes and CPU grew with the square of the rate | A contended list's offers carry none. The leader waits for the witnesses' edits anyway | At 2,500 a second, p99 rose to 1,660 | 310 to 420 |
| A cut takes one more heartbeat from far nodes than from near ones. A relay told of it, and the leader no longer counted as silent | Only a second beat counts | Story: 785 | 672 |
| A new leader took all logs to be as long as its own, and lost a round trip to the rejections | A vote names its log | Stories: 629, 630, 672, 681 | 564, 546, 596, 597 |
| A candidate threw away the pre-votes that came before it had lost the leader itself. A node that was lately paused allows for much jitter, and loses it last | They are kept for 250 ms, and are also granted unasked if the leader is down | Other regions' longest wait in the cut: 900 to 1,050 | 690 to 970. Stories, which have no jitter, gained in one of five |
| When a follower restarts, the appends in flight have the old digest and are dropped | The leader sends them again at once, and when a follower turns out not to know | The hot list's longest wait: 598 | 395 |
| A stranded session sent its edits again one by one, for each of its claims | The Rust client sends those of different items together | Claims that met the heal: up to 2,046 | 1,202 |

None of these changes what is committed or who may vote, so the model is as it was.

## Measured

`3db13bd2` ran with and without these changes, side by side and then with their cores swapped: `hot-list.toml --scale 0.02 --duration 85 --nodes-per-region 1`.
The changed build also had the second row of [the next table](#what-did-not-help). Three or four clusters shared 32 cores and one disk, with 8 cores for each of these, generator included.
So local edits had a p99 of 51 to 146 ms, and the last phase was short of CPU. No answer was wrong. A third pair met a time limit.

| | Without | With |
|---|---|---|
| p99 before any fault | 369, 354 | 346, 309 |
| Worst 10 s | 1,778, 2,261 | 938, 987 |
| Claims a second in the last phase, counted the old way and the new | 3,489, 3,028, with over 1% failed | 4,586, 4,395, with a p99 of 2,834 and 3,621 |
| Other lists' p99 | 2.7×, 4.8× | 2.3×, 2.7× |
| Their failed calls | 356, 301 | 444, 397 |
| Between regions, MB/s | 13.8, 12.8 | 9.7, 9.7 |

## What did not help

**A list's first 200 ms of heat set its p99.** In later seconds that is 250 to 260, against 210 in delays alone. Until a coordinator sees contention it offers tentative entries,
all are withdrawn, and every claim waits for the last withdrawal. Some 60 claims so take 280 to 440 ms, which is over 1% of a calm stretch of twelve seconds.

| Four onsets each | The longest wait |
|---|---|
| As it is | 400, 442, 432, 389 |
| Polls and offers count as uses, and a contended entry is withdrawn once, when all have reported (`c9d39778`) | 407, 389, 424, 432 |
| Also, four claims of its own beside any other region's use count as contention (`7ecc0dff`) | 572, 397, 393, 393 |

A first single run of the second row gave 354, which was luck. Both are taken back. A cure would have the leader, which sees contention first, hold such offers until the reports are in. That needs a new message.

## Still slow

- The first candidate may nominate one follower, and then another whose log is longer still. Both stand in one term. The loser has offered its claims to itself,
  and offers them to the winner only after a timeout, so they wait 1,350 ms in a story. That is [fixed](bugs/offer-waited-for-a-beaten-candidate.md).
- With north away, the way by the witnesses is longer, and each second's p99 is 280 to 300.
- A node that is cut off keeps its claims for 400 ms before it knows. Those that must then resend take a second, and those in doubt that need another's edit wait for the heal.
- Claims that need the healed node wait until 0.7 s after the heal, though heartbeats pass within 0.15 s. That was not traced.
- When a node with 1,024 shards restarts, a few claims of quiet lists still wait 700 ms. Stories show no more than 400.
