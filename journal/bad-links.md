# Going round bad links

With 1% loss between west and east alone, claims in both regions took 5.1 s at p99 over TCP, though good routes existed. QUIC cures that much loss, but not 10% or 30%.
The mesh went round a link only if heartbeats failed, and those are now sent twice, so they hide most loss.

## Choosing a route

| Option | |
|---|---|
| Count lost heartbeats | Not built. At 10% loss, one goes missing in ten seconds |
| Treat a link beyond a threshold as dead | Not built. With 5% on all links, no route would be left |
| **Add a cost for loss to each link's round trip** | Loss on one link is avoided, and loss on all changes no route |

The cost is 40 ms for each percent beyond the first. That is a judgement, and was not tuned: west and east leave their link at about 2.7%.
A longer round trip needs no cost, only a reason to ask for offers, which is 30 ms over the least that was seen.

## Measuring loss

- **A plain average over seven seconds flapped.** A link that frames avoid carries some 140 packets in that time. In the mesh's test, traffic was back on the lossy link for 1.5 s of 30.
  The figure now falls slowly unless the count falls to a fifth. With that, and the worse of two directions, a quiet link reads somewhat high.
- **10% read as 15%** on an idle demo. Lost acknowledgements were counted, and delivered ones were not. It then read 11.6%.
- All that a cut swallowed is found lost as it heals. So a second that holds over two thirds of the losses is left out.

## What it gains

Loss between west and east, at scale 0.003 with 64 shards and TLS, through the demo's proxy with packets under 1,500 bytes. Three alternating runs, each stretch from its fourth second.
**Five nodes and the generator shared three cores of a busy machine, and a p99 rests on about five claims or one edit.** Times are in ms. The best route left takes 195.

| Loss | Claim p99, before | After | Visible p99, before | After |
|---|---|---|---|---|
| 10% | 369, 272, 358 | 281, 224, 228 | 487, 278, 285 | 3,097, 113, 135 |
| 30% | 463, 414, 424 | 229, 234, 225 | 848, 913, 754 | 117, 120, 113 |
| 100% | 252, 214, 212 | 260, 278, 248 | 120, 110, 108 | 118, 113, 116 |

No claim failed. The 3.1 s was not traced; the machine was at its busiest in that stretch.
Nor is it known why claims were slower beside the dead link. The two builds were of slightly different commits, so the routing may not be all that differs.

## What is left

- A full link is no reason to go round. With every link capped at about a quarter of its traffic, 514 ordered calls ended as `unknown`, rather than being refused within a second.
  Claims took up to 4 s just after the cap, and 218 ms at p99 from nine seconds after it.
- A link's ends must both have been running to know its usual round trip. After a restart of either, a slow link is used as it is.

## Loss without root

The demo's proxy already carried all traffic between nodes, and the tunnel puts a length before each packet. So the proxy drops, repeats and reorders single packets.
That leaves the nodes' UDP path unused, and a cap holds bytes back instead of dropping them. Its first run of `bad-network.toml` showed that the congestion controller took jitter for a queue: edits took 4.7 s.
