# Lossy and full links, under the new claims

[QUIC](quic.md) had been measured only with holds, and missed every aim. Tentative entries missed them too.

## How it was measured

Five nodes and five generators in network namespaces, with packets of 1,500 bytes that a forwarder delays, loses and caps. `peak-few-lists` at scale 0.1,
`threads = 3`, no TLS for clients, 16 codegen units and no LTO. Two such clusters shared a quiet machine, on 16 cores each.
**Each cell is one run of 16 or 18 s, and before and after were not alternated.** Rows marked * are from the second cluster, whose local edits had a p99 of 40 to 160 ms, against 10 to 19.
That noise was not traced. No answer was wrong in any run. Waits are in ms.

| Links | Claim p99, before | After | Visible p99, before | After | Unheard, after | MB/s, before | After |
|---|---|---|---|---|---|---|---|
| No loss | 177 | 177 | 92 | 91 | 0 | 23.2 | 23.3 |
| 0.1% | 194 | 178 | 257 | 195 | 0 | 31.8 | 26.4 |
| 1% | 281 | 177 | 293 | 365 | 0.04% | 32.8 | 26.7 |
| 5% | 358 | 183 | 561 | 721 | 0.07% | 44.7 | 34.9 |
| 10 ms of jitter | 221* | 191 | 104 | 100 | 0 | 24.9 | 23.9 |
| 10% between west and east* | 299 | 221 | 532 | 606 | 0 | 25.1 | 25.4 |
| All capped at 60% of the busiest link* | | 287, none failed | | lags | 0 | | 17.7 |
| Each at 60% of its own traffic* | 94% failed; 40,000 `unknown` | 9% refused; no `unknown` | never | lags | 41% | 14.0 | 14.6 |
| All at 28% of the busiest* | | 61% failed; 29,000 refusals, 2,700 `unknown` | | lags | 98% | | 9.6 |

Then one cluster had the machine to itself, at scale 0.2 with default threads, for 12 s a row. By then claims waited 700 ms before a refusal, and brief backlogs were ignored.

| Links | Claim p99 | Visible p99 | Unheard | MB/s | CPU for an operation, µs |
|---|---|---|---|---|---|
| No loss | 172 | 92 | 0 | 43.7 | 61 |
| 1% | 176 | 354 | 0.05% | 47.3 | 65 |
| 5% | 198 | 528 | 0.05% | 66.3 | 65 |
| West–east gains 40 ms | 204 | 111 | 0 | 37.7 | 63 |
| 30% between west and east | 214 | over 1% never | 0 | 47.2 | 64 |
| All capped at 60% of the busiest link | **20% refused**; no `unknown` | lags | 26% | 30.6 | 69 |

Why the cap held at scale 0.1 and not here was not traced. Some 2,600 elections were begun.

The visible p99 is the second worst of 120 to 180 probes, and each generator reads the other regions over TCP on the same lossy links. So it overstates the wait, probably most of all at 30%.
Two transports alone deliver a stream's frames with a p99 of 281 to 317 ms at 1%, and 485 to 555 at 5%.

## Loss

- **The leader could not use the edits in an offer.** The counters showed a fetch for 5% of claims at 1% loss. An offer said which edits it left out by the
  leader's progress, which counts the whole shard. The leader looked for that number in the list, did not find it, and waited for the stream.
  The offer now names edits of the list itself. Fetches fell from 1,725 to 13. This was the main cause, and no fault of the transport's.
- **A third copy from 2.5% loss on.** By arithmetic, two copies at 5% lose one of a claim's ten datagrams in 2.5% of claims. It was not measured by itself.
- **A datagram is sent again only if all its copies were lost.** Before, the last one alone decided.
- **Frames are compressed while a long link loses packets or is full.** Copies had cost 31% more bytes even at 0.01%, since the order lane is 36% of all.

| For fewer bytes | |
|---|---|
| Parity in place of copies | Not built. A link carries three to six datagrams in the time that a claim can spare, and padding them eats half of the gain |
| Copy only the entry that goes to the coordinator | Not built. A lost entry holds up the shard's later ones, which at the full peak is 3% of claims at 1% loss |
| LZ4 | Leaves 78% of a kilobyte of entries and 68% of edits, in 2 to 3 µs |
| **zstd, level −1** | 75% and 63%, in 4 to 5 µs, and the project has it already |
| zstd, level 1 | 73% and 61%, in 8 to 10 µs |

## Full links

Two regions lead all shards, so entries are over half of what their links carry. A cap of 60% leaves no slack, and the cluster collapsed.

- **A lost burst was sent again for ever.** The library reports fates by the moment of sending, so a burst that overflowed a queue was repeated whole, and overflowed it again.
  On a link of 30 Mbit/s that was 100 KB in every round trip. Lost datagrams now wait for room.
- **The handshake passed for jitter.** Packets in the tunnel were overtaken by the first over UDP, and 50 ms of queue were excused for the next 20 s.
- **Nothing refused a claim,** so the queue grew until elections began, and 38,000 of those took the link. Heartbeats now say how long frames wait.
  Claims are held back as that grows, and then refused. Elections and prods allow for it, and it adds to the cost of leading.
- **Losses at a full queue sent traffic round by other full links.** They no longer count against a link.
- **Small packets took up to a quarter of a narrow link.** While it lags, all goes by streams, and acknowledgements wait for company.

Probes could have measured the queue, but they also measure slow disks and dead leaders, for which a claim should wait.

Two transports alone (`measure_transport link`), on a busy machine, one run each:

| | Before the first of those fixes | After |
|---|---|---|
| Mbit/s of 30 left to a Cubic flow, with a queue of 25 ms and a round trip of 150 | 1.6 | 20.8 |
| The same at 60 ms; with a queue of 100 ms | 23.3; 19.0 | 26.1; not run |

With 0.1% loss and 150 ms, a pair carried 8.2 MB/s each way on 0.19 cores. That is half of the busiest link at the full peak. The p99 was 78 ms for urgent frames and 275 for the rest.

## What is left

- Beside a Cubic flow with a short queue, the store keeps only a tenth to a quarter of the link.
- Nothing goes round a single full link, so for edits that is worse than a dead one.
- A sudden cap at a third of the traffic still ends some claims in `unknown`, and sets off elections.
- At 5% loss the third copy brings the bytes to 1.5 times those without loss.
- The transport's CPU is as it was. Reading packets takes 8% of the servers', and in a profile at a small scale two thirds of that was waking the thread.
  Letting the thread that takes the turn read the socket would save it.
