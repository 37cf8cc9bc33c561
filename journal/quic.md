# QUIC between nodes, with a controller that goes by delay

**The problem.** Each lane was one TCP connection. With packets of 1,500 bytes, at a fifth of the peak, 0.01% loss raised the
claims' p99 to between 285 and 889 ms, on a floor of 150. At 0.1% none of three runs ended. There were two causes. A lost packet
holds up its whole stream for a round trip, and a claim crosses eight streams. And Cubic keeps only about 45 packets in flight
at 0.1%, which is less than the edits need. Earlier runs had hidden both, since their packets were up to 60,000 bytes long.

## The options

A probe sent the store's traffic between five processes for 20 s: 41 MB/s, of which 21% were offers and reports. It had no disk,
slow path, catch-up or relaying, so it is a model of the store. It was added in `80ac6eea` and removed in `f537d379`.
A cell has two p99s in ms: until all four reports are back, and until an edit is everywhere. All but the first column repeat
offers and reports after 6 ms. Only the last two split the edits over streams, and most of their cells are medians of three runs.

| Links | TCP, as it was | TCP BBR, 13 connections | quinn, Cubic | quinn, BBR | TCP Cubic, 64 connections | **quinn, own controller** |
|---|---|---|---|---|---|---|
| No loss | 156 / 87 | 164 / 285 | 156 / 87 | 156 / 87 | 156 / 87 | 156 / 87 |
| 0.01% | 488 / 3,061 | 163 / 207 | 2,251 / never | 156 / 181 | 156 / 87 | 156 / 87 |
| 0.1% | collapses | 166 / 245 | collapses | 156 / 259 | 157 / 180 | 156 / 225 |
| 0.1% in bursts of 4 ms | collapses | 163 / 317 | 1,114 / never | 156 / 169 | 156 / 195 | 156 / 201 |
| 1% | collapses | 287 / 355 | collapses | 157 / 389 | 238 / 4,381 | 156 / 282 |
| 5% | collapses | 435 / 523 | collapses | 214 / 668 | 1,508 / never | 229 / 469 |
| 10 ms of jitter each way | 173 / 96 | 175 / 187 | collapses | 171 / 97 | 173 / 95 | 172 / 95 |
| Capped at 60%; reports only | collapses | collapses | 3,483 | collapses | collapses | 174 |
| Mbit/s of 30 left to a Cubic flow | 12 | 0.8 | | 1.7 | 1.4 | 21 |
| Cores, without the kernel's receiving | 0.29 | 0.46 | 0.43 | 0.38 | 0.58 | 0.41 |
| Bytes without loss | 43 MB/s | +22% | +20% | +20% | +25% | +0%; +21% while repeating |

Only the last column passes every row. What single choices gained in the probe:

| Choice | Without it |
|---|---|
| Edits on eight streams, by shard | 190 ms in place of 87, at 0.01% |
| Streams are fed only as the window allows | reports take 207 ms in place of 174 under the cap |
| `quinn-proto`, driven by whoever sends | 0.93 cores on `quinn`'s own tasks |
| Datagrams | a stream for each batch is as fast, for 0.09 cores more |
| Wider thresholds for loss | up to 58% of reordered packets count as lost |
| A copy, and no parity | bursts of 4 ms defeat parity |
| One copy | a second gives 165 ms at 5%, for 45% more bytes |

## The choice

- **Nodes still meet over TCP.** That handshake knows certificates, the secret, proxies and strangers, and now also vouches for a
  fresh key of each end. QUIC starts inside the same socket, and moves to UDP once a full-sized probe has got through.
  So `peer_proxy`, blocked UDP and a path of tiny packets are one case, and there is one transport.
- **The library's window is unlimited, and ours sits in front of it.** Otherwise datagrams would wait behind edits.
- **The receiver drops copies.** The protocol [depends on that](messages-in-any-order.md).
- **A name lookup runs to its end on its own thread,** and its answer serves later dials. Before, each dial gave up after 4 s
  and began a new lookup, so a resolver that took 5 s parted the cluster for good.

## In the store

Five nodes with `threads = 3` and five generators shared 16 cores of an otherwise quiet machine, in network namespaces with packets of
1,500 bytes. `peak-few-lists` at scale 0.1, the `quick` profile, no TLS for clients, one run of 15 s each. These are first figures, and none is published.
Two clusters ran side by side, and the second was the noisier: its local edits had a p99 of 36 to 46 ms, against 15 to 22.

| Links | Cluster | Claim p50 | p99 | Visible p99 | Unheard | MB/s on the wire |
|---|---|---|---|---|---|---|
| No loss | 1 | 159 | 182 | 93 | 0 | 27.6 |
| 0.1% | 1 | 161 | 194 | 219 | 0 | 33.6 |
| 1% | 1 | 160 | 259 | 303 | 0 | 34.9 |
| 5% | 1 | 159 | 475 | 496 | 0 | 38.9 |
| 0.01% | 2 | 163 | 219 | 118 | 0 | 32.1 |
| 0.1% in bursts of 4 ms | 2 | 163 | 259 | 216 | 0 | 33.3 |
| West–east gains 40 ms, with no way round | 2 | 164 | 247 | 131 | 0 | 30.3 |
| 10 ms of jitter, before the fix below | 2 | 399 | 803 | 684 | 0.3% | 57.2 |
| The same after it, at `1ef34f58` | 1 | 167 | 291 | 102 | 0 | 27.7 |
| Each link capped at about 60% of its busier direction, at `1ef34f58` | 2 | 227 | 1,532 | lags | 54% | 18.3 |

No request failed and no answer was wrong. The claims' p99 misses its aims of 1.05, 1.08 and 1.7 times the first row: it is 1.07, 1.42 and 2.6.
With jitter it is 1.6 for an aim of 1.15, and under the cap 1,532 ms for an aim of 450.
The likely cause, not traced, is the slow path, which the probe lacked. It still takes streams, and late edits send more claims down it. [What came next](full-links.md).

## What failed

- **Jitter passed for a queue.** The least delay of a round was 0 to 12 ms over the base, the limit was 8, and so the window was cut every
  second. The probe had sent enough packets in each round for one of them to be quick. A queue never reorders, so the controller now
  excuses twice as much delay as packets are overtaken by. On the tests' model link, the longest wait fell from 6 s to under 10 ms.
  In the store (scale 0.015, a busy machine) the claims' p50 was then 178 ms, and edits were visible in 122.
  Jitter that keeps packets in order is still taken for a queue, and on the shortest link 0.6% of packets still pass for lost.
- **One packet passed for a queue** on a link of 2 Mbit/s, which it takes 6 ms to enter. The time of two is now excused.
- **The order lane's probes took its stream.** With 5% loss on one link they called it jammed, and 24% of claims left a region
  unheard whose reports were on time. As datagrams, they leave none unheard with 5% on all links.
- **Urgent frames could exceed the window by half.** Under a cap the window sank to a quarter of what the link held, probably since
  they kept a queue that no cut shortened. On a full link they now get a sixteenth, and queue with the rest of their lane once that backs up.
- **A cap below the order lane's needs still stops all claims,** with or without that change. Half of a node's bytes are in that lane:
  Raft's entries 32% and offers 14%, against 33% for edits and 18% for progress (scale 0.02, a busy machine). The probe had assumed 21%.
  Once the lane queues, elections and fetches take what is left. Only sending less can cure that.
- **An idle node costs more.** In an idle demo the transport's threads took 1.0% of a core against 0.5% before, and a node 3.1% against 2.6%
  (a busy machine; the `quick` profile against a release build). That has not been traced.
