# Admitting work by its cost

*5 January 2027*

**The problem.** No request got past its credential, but one stranger or one household could take a node down. Requests were
counted and not weighed, a list and not a household was the unit of fairness, and an answer stopped counting when HTTP took it,
long before the socket did. On a node with a budget of 256 MiB, a thousand claims on one full list took 12 GiB.

## The choice

One module, `node/src/admission`, has an account for each household. All that a client causes is charged to one of three things.

| | How | Why not otherwise |
|---|---|---|
| Memory, connections, watches | A share of what is still free (Choudhury and Hahne) | Fixed quotas either waste the node or add up to more than it has. With shares the heaviest is refused first, and a newcomer always finds room |
| Work | A token bucket at fixed prices, enforced on an idle node too | Fair queueing alone lets an offender keep the worker busy, and a neighbour then waits for whatever is running. Measured time would bill households for a slow machine, and would miss the other replicas' work |
| Reading sockets | A second bucket, which delays and does not refuse | Refusing is work too |

A household is a prefix, since it can get any number of credentials. The memory for a long answer is set aside *before* the host
is asked, as one entry can answer a thousand claims. That needs the list's size, so requests for a cold list wait until it is read.

Long answers are rendered and made JSON by threads of their own. The node now runs hyper itself and frames gRPC's messages,
because tonic's buffers could not be charged, and kept the size of their longest message. A watch fell from 7.5 to 2.6 kB by that
(50,000 of them, in the test build), and is charged 6 KiB.

## What was measured

`cargo run --release -p trellis --example attacks`: five secured nodes on one machine, over loopback, 256 MiB and two workers each,
built without link-time optimisation. The household has a list of 12.5 MB, with which a node takes about 165 MiB in peace; for
strangers it takes 55. The neighbour makes 200 requests a second for 10 s in peace, and 10 s under attack. One run of each.

**The latencies are rough.** Others kept the 32 cores busy: the load was 60 to 110 for *before*, and 20 to 50 for *after*, and
the p99 in peace varied tenfold between runs. So the two columns of latency cannot be compared closely with each other.

| Attack | Peak MiB, before | after | Neighbour's failures, before | Read p99 in ms, peace → attack: before | after |
|---|---|---|---|---|---|
| Probes that are reset | 632 | 56 | 1 of 2 | 31 → 48,000 | 0.8 → 1.0 |
| Unread reflection and health | 1,064 | 56 | 0 | 62 → 3,500 | 3.4 → 1.3 |
| 2,000 unfinished headers | 786 | 83 | 0 | 37 → 6,000 | **0.6 → 7.9** |
| Bad handshakes | 2.9 MB of log | 1.6 kB | 0 | 7.7 → 9.5 | 9.7 → 1.0 |
| 80 unread watches | 1,039 | 155 | 1 | 14 → 1,200 | 3.4 → 1.8 |
| 80 unread GETs | 754 | 193 | 0 | 22 → 4,900 | 1.4 → 0.8 |
| 100 unread pipelines | 698 | 178 | 0 | 25 → 2,300 | 1.8 → 2.4 |
| 200 unfinished bodies | 870 | 162 | 0 | 32 → 1,200 | 1.6 → 1.8 |
| 1,000 claims at once | 12,174 | 158 | 1 of 61 | 22 → 30, edits 23,000 | 4.7 → 6.1 |
| Every watch | 892 | 130 | 0 | 15 → 2,200 | 7.4 → 1.5 |
| 3,000 connections | 420 | 162 | 0 | 10 → 79 | 11 → 7.2 |
| 100 reads a second of the full list | 1,602 | 186 | 6 of 38 | 10 → 13,000 | **1.0 → 7.6** |
| A flood of new lists | 448 | 160 | 49 of 108 | 25 → 9,600 | 0.9 → 1.1 |
| 4,000 unknown outcomes a second | 154 | 128 | 0 | 22 → 68 | **3.5 → 7.7** |
| A flood of single calls | 308 | 161 | 44 of 155 | 3.7 → 9,500 | 1.8 → 3.5 |
| All lists: 80 unread GETs | 800 | 244 | 1 | 14 → 3,300 | **4.0 → 10** |
| All lists: every watch | 499 | 183 | 0 | 3.5 → 9.3 | **4.8 → 40** |
| All lists: a flood of new lists | 394 | **319** | 1,122 of 2,011 | 5.7 → 28 | **8.5 → 480** |

After, no request of the neighbour failed. Bold figures miss the aim: the budget, or twice the usual p99. Unknown outcomes no longer
stalled anything before this work, as outcomes had [got an index](expiry.md).

The reads of the full list were measured before readers of one state came to share its view (`replica/src/object/long_view.rs`).
With that, one run gave 9.2 → 11 ms, which is too noisy to show a gain. A second run of all eighteen, at a load of 100 to 420, again
had no failure, and only the last row over the budget (338 MiB). But the p99 more than doubled in nine of them. **So the aim for
latency is not shown to be met; it needs a quiet machine.**

**The peak's CPU.** `trellis bench scenarios/peak.toml --scale 0.02 --set 'lists.count = 4000000' --warm-up 15 --duration 30 --tls`,
with both builds running side by side on the busy machine, three seeds: 52.6, 52.1 and 52.2 µs an operation before (`4d8fbc3`), and
51.8, 53.0 and 52.7 after (`14b5a06`). That is 0.4% more, within the noise. Its credential is for all lists, so the buckets were idle.

## What failed

- **Letting any account pass its share by one answer.** For a credential that may have seven eighths, one full list was the last
  eighth, and 54 requests of the neighbour failed. Now only an account that holds less than it asks for may do that.
- **Charging a stopped pipeline's window after the fact.** A hundred of them filled the pool. What cannot be refused later is now
  charged when the call opens.
- **Slowing only the socket.** One TLS record holds hundreds of calls, and the neighbour's median was 149 ms. Now each call waits for its turn.
- **Handshakes on the door threads.** 2,000 of them made the neighbour's median a second.
- **Keeping an eighth of the cache free of a server's new lists.** The cache overshot that, and the neighbour was refused in one test
  run of six. A household's list is now read even into a full cache, at a bounded rate.
- **One account for admins and application servers.** With the server at its limit, `/metrics` was refused too.

## What it leaves

- The queues to peers have fixed bounds. The others [now follow the budget](small-budgets.md).
- Long views, strangers in sum and handshakes at the peers' port had no bound. They [have one now](neighbours.md).
