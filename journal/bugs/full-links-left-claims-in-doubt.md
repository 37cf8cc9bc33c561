# Full links left claims in doubt

Found by the benchmark, in `stress-05`. After [the first fix](sudden-cap-passed-for-a-cut.md), one run in three still had a call that ended as `unknown`, and one had 237.
We blamed offers that leave just before the cap, and raised the test's limit. A review refused that, and the guess was wrong: a trace of every slow claim showed them all through the cap.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| The links of nodes that led nothing cleared first, so shards were handed to them, over full links. Handovers took seconds or failed. Some shards went through five terms | A penalty for full links lasts until most are clear. A sound leader hands over a full link only if it is penalised and the other is not | `a_node_whose_links_were_full_stays_penalised_until_most_are_clear` |
| A queue of claims emptied because they were held back. All that had been held were then offered together, and the queue was 2 s long again | While a link stays full, its reported wait falls by a 16th with each reading | `the_wait_of_claims_falls_slowly_while_the_link_stays_full` |
| A claim found room, fetched its session's edits for 2 s, and was offered into a queue of 1.5 s | The time that it must have left grows with the queue, also that to its leader | `the_longer_the_backlog_to_its_leader_the_more_time_a_claim_must_have_left` |
| Edits lag, so tentative entries were withdrawn, and crossed the queues two or three times | Behind a full link the leader gathers the reports, as it does under contention | Only `stress-05` |
| The repeat of a claim in doubt was shed like a new one, up to five times in a row | An id that is 3 s old is shed last | `a_repeat_that_may_be_in_doubt_goes_before_new_claims` |
| On a busy machine, a cap could pass for a longer route. The unused window of 2 MB then let all that had waited leave at once, and the link went down | That guess leaves the window at what was in flight. A cut for a deep queue also ends the guess that the delay came in one step | `a_sudden_cap_between_busy_machines_never_passes_for_a_route_that_takes_all_that_waits`, in which 10 caps of 185 built queues of up to 5.8 s |

## What each gained

In the `quick` profile, on four cores that builds kept busy. A call has 10 s for all its attempts.

| | Clusters at once | Runs with a call in doubt | Attempts that ended as `unknown` | Claims decided a second |
|---|---|---|---|---|
| Before | 2 | 3 of 8 | 5 to 84 | 105 to 129 |
| No handover over a lagging link, the time left, and repeats first | 3 | 1 of 3 | 57, 73, 587 | 76 to 100 |
| And the slow fall | 3 | 0 of 3 | 4, 9, 16 | 66 to 103 |
| And the leader gathers | 3 | 1 of 3 | 1, 5, 84 | 37 to 105 |
| All of the fixes | 2 | 0 of 8 | 0 in five runs; 4, 5, 70 | 62 to 101 |

Three clusters were too many for those cores, and shed edits too. The two failures among them began with a link that was flooded at the cap's onset, which led to the last cause.

## Cost

Under this cap, about a fifth fewer claims are decided. A leader that gathers waits less for reports than a coordinator, so more regions may be `unheard` there. That was not counted.

## What is left

**The bug is still open.** After those eight clean runs we made the strict demand the only one, which was too early. Of the next 16 runs, four failed, with 2, 3, 29 and 31 calls in doubt.
So CI allows 20 as before, and `STRICT=1` allows none. 4 of 24 against 3 of 8 is too few runs to show a lower rate.

The runs with 29 and 31 would have failed the limit of 20 too. They shared four cores with each other and with builds, and went wrong in the same second, after which shards changed leaders over 3,000 times.
So a stall of the machine probably began it. The two smaller failures were not recorded. Elections over full links are slow, and claims are offered into them.
Pausing both leading nodes for 2 s under the cap shows that: 270, 386 and 512 calls ended in doubt before these fixes, and 60, 173 and 210 after.
The next thing to try is to offer nothing to a candidate behind a full link, and to hold such elections only for shards that have a claim.

`stress-05:NARROWER=1` still fails, with some 500 calls in doubt.

A model testing these fixes measured a further cost, in one run on each side. On full links with a checkout of 100 KB every 3 s, 24% of claims were refused, where 6% had been. The median claim on full links took 0.75 s, where it took 0.51.

## Which stall does it

2027-01-10. The benchmark's process is also the proxy of every link. So it and the nodes were stopped for 2 s, nine seconds into the cap. All runs had seed 1, on three cores of a busy machine.

| What stands still | Calls in doubt, in each run |
|---|---|
| Nothing | 0, 0 |
| The nodes and the proxy | 3 |
| Only the proxy | 195, 228, 187 |
| Only the proxy, without TLS | 298, 127 |

So a pause of the whole machine is harmless, and one of the proxy alone fails the case every time. To the nodes, that is a cut of every link at once. Whether that is what befell the two runs above is not known.

**Elections are not the whole cause.** In the run with 127, the nodes began about 800 campaigns in the 12 s after the stall, and one of them won a term. In the run with 298, 28 terms were won in 17 s.
So "offer nothing to a candidate" would not be enough, and was not tried. In the run with 187, the p99 of reads was 7 s where it is under one, and 243 calls were repeated, where one is.
The next thing to measure is what fills the order lane after such a cut, and how many repeats of calls in doubt are shed: from a wait of 600 ms, all are.
`trellis_link_backlog_seconds` cannot tell, since it shows the edits' longer wait.

Nothing was changed, and the case can still fail if its proxy stalls. It now has a fixed seed.
