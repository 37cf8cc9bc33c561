# Why a cap was worse than a cut

With all links capped at 14 Mbit/s under a fifth of the peak, [thousands of claims failed, and local edits and reads too](three-commits.md#bad-links).
That cap is 50 to 55% of what the busiest link carries. We traced it at `--scale 0.05`, by the controller's rounds, the nodes' counters, and the bytes of each kind of message.

## The causes

1. **Each direction was cut for the other's queue.** The controller went by the round trip. Both ends cut and grew in proportion, so nothing restored the balance:
   one way fell to a fifth of the link while the other kept it full. Its claims were then refused. A timestamp now rides on a packet every 8 ms, and the way back is taken out.
2. **A queue excused itself.** A growing queue spreads a round's delays, which [passed for a busy machine](one-slow-node.md) and excused up to 100 ms. A sudden cap built over a second
   of queue before the first cut, and that cut went by the rate from before the cap. Heartbeats came so late that links were given up, and traffic went round by other full links.
3. **A lagging stream passed for a broken one.** Third replicas reported its edits, so catch-ups fetched whole lists over the same links, and strays were touched.
   Then the queues overflowed, and every shard had gaps. The CPU for that, and for closing the gaps after the cap, is what shed local calls.
4. **Compression saved little.** Frames are short, and each stood alone.

The Rust client's retries made the end worse, with up to 75,000 fetches a second, but they followed the refusals. They are unchanged, and so is the proxy.

## Compression

What is left of recorded frames, and the cost in µs a kilobyte, with zstd driven from Python:

| | Claims' lane | Edits | µs |
|---|---|---|---|
| Each 256 bytes alone, level −1 | 90% | 87% | 9 |
| Each kilobyte alone | 77% | 74% | 4.5 |
| Bundles of 16 KB, level 1. Claims cannot wait for so much | 54% | 57% | 4 |
| **One context for each stream, flushed at each kilobyte, level −1** | 58% | 60% | 6 |
| The same at level 1 | 58% | 58% | 12 |

With fuller packets, that takes the traffic from 24 to 13 MB/s, for 5 to 14% more CPU. **So much of the gain below is that this cap now nearly fits.**
It used to start at any cut, and last 30 s. Now frames must wait 80 ms, and it lasts 4 s, or 16 after a queue of over 100 ms. It lasts longer each time that stopping fails.

## The controller

| Tried against the second cause | In the model of busy machines | |
|---|---|---|
| Count as noise only delays that both rise and fall | Edits waited 11 s, with stalls of 30 ms | Dropped |
| Cut a window that has outgrown its rate, whatever the noise | 10 to 80 s to recover from a cap, against 3 to 7 | Dropped |
| Tolerate twice the noise while full, in place of five times | Up to 35 s to recover | Dropped |
| Three times, for a minute after a queue of over 100 ms | Edits waited 0.5 s long after the cap | Dropped |
| **The same, but only while full** | 3 to 6 s to recover | Kept [at first](#the-eager-cuts-are-taken-back) |

So were these: the flight stops growing at the first late acknowledgement, a deep queue voids the earlier rates and noise, and pacing allows for an excused queue.

## What each step gained

One run each, at `--scale 0.05` with few reads, on four cores that other work disturbed. Only large differences mean anything.

| Each with those above it | Failed claims | Catch-ups a second | Claim p99, ms |
|---|---|---|---|
| Before | 3,418 | 120 to 300 | over 1% failed |
| Timestamps, and compressed streams | 7 | 270 to 1,140 | 1,876 |
| Lagging streams are waited for | 0 | 0 to 30 while several links lag | 1,704 |
| Earlier cuts, and no way round while several links are full | 0, where two starved runs without it had failed over 4,000 | | 1,491, starved |
| A deep queue voids the rates and noise | | | 626 in the worst second of the onset, from 1,400 or more |

At `--scale 0.2` on 32 cores, with a cap of 22 s and no TLS, before the last step. Old and new ran alternately:

| | Before | After |
|---|---|---|
| Failed claims | 11,624; 26,636; 13,732 | 0; 0; 0 |
| Failed edits and reads | 74,360; 403,667; 229,450 | 0; 0; 0 |
| Claim p99 from 3 s on | over 1% failed | 811; 868; 786 |

After the last step, claim p99 under the cap was 979 and 504 ms at `--scale 0.1`, and 420 at 0.2, with no failed call. Over UDP, with a queue of 100 ms that drops, one run at `--scale 0.03` failed no call.

## A heal under the cap

A leader prodded each shard of a returning node seven times a second until that was copied, and each prod goes to all followers. That was 4,000 messages a second on one link.
It now prods once a second, if a majority commits without that follower. Offers and pre-votes are also repeated less often while links lag.
Neither has a measured gain: at `--scale 0.03`, the run with the first failed more claims than the two without it, in a storm of elections.

## The eager cuts are taken back

[At full size](whole-peak.md#the-third-run-at-full-size), links with no cap counted as full, and edits waited over a second for them. So we switched the rules against the second cause on and off while fifteen overloaded nodes ran, with the `quick` profile.
*Earlier cuts* are the ceiling on the flight, the cuts in a first round and for a swelling queue, the wary growth, and forgetting earlier rates. *Voiding* is what a deep queue did to the noise.

| In this order, for 60 to 80 s each | One group of five | A cap at `--scale 0.1`, one run: claim p99 from 3 s on; failed claims of 42,000 |
|---|---|---|
| Neither | No link had a backlog, though all five shed calls | 2,007 ms; 56, and 13 stranded |
| Both | Backlogs of up to 0.6 s, dropped frames, and gaps in most shards of two nodes | 444 ms; 0 |
| Neither | No backlog again | |
| Only earlier cuts | Backlogs of up to 2.6 s in all, within 20 s | 440 ms; 0 |

So it is a trade-off, and busy machines are the usual case. "Take back the controller's eager cuts, …" removes both, and a cap is slow again. The timestamps, the compression and the waiting for lagging streams stay.
The next thing to try is to cut eagerly only while neither end is short of CPU, which each could measure and tell the other.

## What is left

- A sudden cap slows claims for 3 to 5 s. Later, each overshoot of the window costs a second or so.
- A heal under the cap fails some claims, and the catch-up after it can shed local calls for want of CPU.
- In one run, a single region led nearly all shards, so the cap was 38% of its traffic. Most claims failed. That was before the last two steps, and was not run again.
- A catch-up closed its window behind lanes that were jammed by a lack of CPU. That is [fixed](bugs/catch-up-yielded-for-ever.md).
- `stress-05` showed the rest. At `--scale 0.04`, a sudden cap at a quarter of the leader's traffic had all 1,024 shards hold elections within seconds, and those then filled the links.
  In 30 s, 12,800 calls were refused and 6,300 ended as `unknown`. Local edits went on, and all were level 15 s after the cap.
  A later run at `--scale 0.01` shows the order of events. For the first 3 s the nodes sent over twice what the cap carries, and refused nothing. Elections, dropped frames and `no_majority` came before the first `link_full`, or with it.
  So the queue forms in the network, where no frame's wait shows it, and heartbeats wait in it too. That is [fixed](bugs/sudden-cap-passed-for-a-cut.md).
