# What still reached the neighbours

*5 January 2027*

**The problem.** After [admission](admission.md) no attack failed a neighbour's request, but several more than doubled its p99, and
nothing bounded the disk. The hot list did not fit a household's allowance at one node. And over very lossy links, edits were refused.

All figures are single runs on one machine, built without link-time optimisation, while others kept its 32 cores at a load of 40 to 270.
**The p99 in peace was 3 to 8 ms, which may hide misses that a quiet machine would show.**

## Jammed links failed edits

We guessed that waiting claims took the edits' places in the queues. They could, but that was not the cause: only 4,000 of 131,072
places were taken. The profile showed half of the workers' time in looking at waiting objects, each of them every 25 ms.

The peak's mix at scale 0.07, one worker a node, and 2% of packets lost on every link, so that next to no claim succeeds. The busiest node, over a minute:

| | Refused as `queue_late` | Edits served a second, of 6,300 | Their p99 |
|---|---|---|---|
| Before (`bec4989`) | 652,294 | 500 to 4,200 | endless |
| After | 0 | all | 20 to 240 ms |

- **The more objects wait, the less often each is looked at**, from 1,000 on, and at least once a second. An input or a lost peer still brings a look at once.
- **A leader stops proposing while an entry has been uncommitted for as long as a request lives.** Each such entry keeps its list in
  memory, and they grew by 35 a second without end.
- **Requests that wait for peers have their own places, and half of the clients' memory.** One set of places with a reserve for edits
  was no cure: a hot list's waiting claims would still use up that list's fair share.

## Strangers

200 strangers who keep reconnecting, and send 5,000 probes each time:

| | Peak MiB | Slowest probe |
|---|---|---|
| Strangers stay on the thread that accepts connections | 244 | over 1 s |
| And each has a small allowance of its own, beyond which all share one; HTTP gets their bytes 512 at a time (**kept**) | 72 | 178 ms |

With that, a connected neighbour's p99 went from 5.6 ms in peace to 6.1; it had been 300 to 470. A limit for each address was set
aside at the clients' ports: behind a balancer all have one address, so a slow flood would shut everybody out. The peers' port has
one, for failed handshakes only, and exempts members' addresses.

## The allowance

The hot list makes three requests for each claim. At one node and as single calls, that cost twice the old allowance. The allowance is
now four times as large, and what comes in lumps is four times as dear: new lists, lookups and long answers. We first also halved the
price of a call. A flood of them then kept the door thread busy for 50 ms at a stretch, and the neighbour's p99 was 100 to 300 ms. Now an edit
costs double, sockets are read at two thirds of the allowance, and a refusal slows them further.

A long view is still written in one piece. Sharing a table's leaves with another thread would end that, but would leave checkpoints and
collection, which stall as long. So a third bucket keeps those views to a quarter of a percent of the time.

## The disk

| Option | Why not |
|---|---|
| A total for each household | Its lists lie on many nodes, and none knows the sum |
| A rate of bytes written | One that the hot list never meets is gigabytes a day |
| Charging for growth, with refunds | Garbage is collected later, on behalf of nobody |
| **Paying for writes until the whole list is paid for** | Chosen: 64 MiB a day through each node |

**The peak's CPU** was 63.8 µs an operation before and 64.4 after, side by side at scale 0.01 with TLS. That is one run at a load of 200, in which
both builds failed some requests.

## The measuring was wrong too

One shopper who waits for each answer falls ever further behind once answers take 5 ms. That made 500 to 750 ms of a server's
flood, where ten shoppers see 20 to 30. And the metrics were fetched four times a second under attack, but not in peace.

## On quiet machines

`cargo run --release -p trellis --example attacks -- target/release/trellis` on `10cb848`, once on each of two machines of 8 cores that ran nothing else, over
loopback and without link-time optimisation. No request of the neighbour failed in any of the 22 attacks, and the node took at most 213 of its 256 MiB.
No stranger's attack doubled a p99. **But 9 and 10 of the 16 with a credential did**, from about 1.5 ms for reads and 3 ms for edits in peace:

| Attack | Read p99 in ms, on each machine | Edit p99 |
|---|---|---|
| `busy_family` | 3.3, 4.4 | 5.4, 7.4 |
| `unread_watches` | 1.5, 18 | 2.8, 3.5 |
| `unread_pipelines` | 1.5, 1.8 | 2.8, 8.0 |
| `claims_at_once` | 3.3, 6.8 | 6.5, 3.7 |
| `every_watch` | 3.2, 4.2 | 3.0, 5.3 |
| `long_reads` | 7.1, 10 | 9.2, 7.6 |
| `changed_long_reads` | 8.8, 11 | 2.2, 29 |
| `flood_of_calls` | 6.3, 12 | 5.7, 12 |
| `every_connection` | 1.5, 230 | 25, 293 |
| `every_event_stream_of_a_server` | 7.6, 12 | 7.1, 17 |
| `new_lists_of_a_server` | 63, 41 | 96, 80 |

On the second machine, reads took 505 ms in the peace before `every_connection`, which follows `flood_of_calls`. So that stall comes from what an earlier attack leaves. It has not been profiled.

## What it leaves

- A credential for all lists is not slowed, so its floods still miss the aim: 5 → 12 ms for opening every watch, and 7 → 20 ms for new lists.
- In the last full run, `changed_long_reads` (7 → 14 ms) and `flood_of_calls` (edits 7 → 19 ms) missed too, though they had passed in the run before.
  `every_connection` gave 160 and 400 ms in the two full runs, and 8 in a short one. We suspect the collecting of what earlier attacks left.
- In that run, a server's unread answers failed 172 requests of the neighbour with `node_memory`. What that account holds beyond its seven
  eighths no longer counts against households, and test builds side by side then gave 63 failures before and none after.
- Storing or collecting a full list, or an item with 30,000 recent edits, holds a worker up for 10 to 60 ms.
- A list that waits for the leader to settle it stayed in memory for as long as the jam lasted. That is [mended](bugs/untidy-lists-pinned-by-a-jam.md).
