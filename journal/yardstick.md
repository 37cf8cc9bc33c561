# A benchmark that shows the peak on one machine

## The problem

Work on CPU was judged by `peak.toml --scale`, and that misled in three ways.

- **A small run was no small peak.** It kept all 1,024 shards, so at scale 0.08 each was a twelfth as busy, and the lists fitted the cache.
  That hid a bug: with several cold loads a second in a shard, no round of stability ended, and nothing was collected. At scale 0.02 with 20 shards, remembered bytes rose from 9.7 to 47 MB in 40 s, which is every edit. With the fix they stayed at 2.3 to 2.5.
- **The generator took 20 to 23 µs a call**, or 24 cores at the peak. Each thread called five nodes twice a millisecond, so a message held 2.4 calls at any scale.
- **Two builds each ran their own generator.** Larger messages make the nodes cheaper too: the same build took 68 µs while its generator kept up, and 49 while a starved one sent in bursts.

## Cold loads on an eighth of the lists

Five replicas of 40 million lists take over 200 GB. But a node's cache holds about 2.3 million, so on 5 million most sessions would find their list in memory.

| Option | Result |
|---|---|
| The same Zipf 0.6 on fewer lists | Under 60% of the peak's misses, in a model of the cache |
| A flatter Zipf, 0.5 on 12 million | Lists are shared about as at the peak, but take 65 GB. On 5 million even an even spread misses at most 54% of the time, against the peak's 83% (both calculated) |
| A smaller cache | The lists in use need 1.8 million of its 2.3. Not tried |
| **Draw from 40 million households, and lend lists to all but the busiest** | Misses within 2% of the peak's in the model, and sessions on a list within 10% |

The test in `traffic/openings.rs` is that model. On real nodes at scale 0.02, with the same shards and memory, the slice had 6.8 cold loads for 100 calls and the peak's own lists 6.6.
Both of those runs were starved of CPU and shed calls, so only their likeness means anything. The loads come from the page cache, so the slice says nothing about a slow disk.

## The slice at scale 0.2

32 cores of AMD EPYC with nothing else running, release builds, in turn. One generator drove both, with one thread for each region.

| | Nodes of 3192f28e | Nodes of 66a4d063 |
|---|---|---|
| µs an operation | 46.2, 43.4, 42.3 | 41.5, 40.3, 42.3 |
| Remembered MB, from start to end | 549 to 785, 525 to 790, 533 to 774: **stalled** | 25 to 24 |
| Cold loads for 100 calls | 4.4 to 4.5 | 4.1 |
| The generator's µs a call | 13.1, 12.7, 12.4 | 11.8, 11.7, 12.5 |
| Its busiest thread | 81 to 87% | 77 to 87% |
| Its lateness, p99 in ms | **827, 414, 348** | **676, 778, 1,425** |
| Claim p99, with that lateness in it | 983, 573, 522 | 844, 946, 1,581 |

No call failed, and there was no violation. Five connections carried 49 to 56 calls in a message, and 41 MB/s went between regions.

**The waits are void, through a wrong guess of mine.** I had sized threads for 80,000 calls a second, expecting 7 µs a call. West's one thread had 73,000 at 12 µs, so any slow second became a queue.
Its bursts also flatter the nodes. A thread now gets 37,500.

## The slice with enough threads

The same machine and method, with eight threads and eight connections. This is the baseline for later gains.

    trellis bench scenarios/slice.toml --scale 0.2 --trellis NODES --json

| | Nodes of 3192f28e | Nodes of cb2989da |
|---|---|---|
| µs an operation | 46.6, 45.0, 46.4 | 45.0, 42.9, 44.3 |
| Claim p99, ms | 177, 169, 201 | 175, 170, 171 |
| Its worst ten seconds | 204, 171, 358 | 189, 173, 179 |
| Edit p99 | 27, 12, 56 | 27, 12, 13 |
| Read p99 | 23, 8.3, 52 | 24, 8.4, 9.9 |
| Visible everywhere, p99 | 98, 148, 148 | 95, 121, 136 |
| Remembered MB, from start to end | 515 to 693, 523 to 767, 507 to 708: **stalled** | 25 to 24, 25 to 25, 25 to 24 |
| Cold loads for 100 calls | 4.5 | 4.1 |
| The generator's µs a call | 15.1, 14.7, 15.3 | 14.7, 14.0, 14.5 |
| Its lateness, p99 in ms | 1.6, 1.5, 1.8 | 1.6, 1.6, 1.6 |

No call failed, there was no violation, and under 0.02% of the claims had a region unheard. In 3192f28e's third run the generator was up to 222 ms late in the first three seconds, which is in its waits.

- **Neither build carries this scale.** Edits and reads miss their 10 and 5 ms in every run. Single seconds have an edit p99 of 30 to 130 ms while the generator is on time, so those stalls are the nodes'.
- **The 4% is no speed work.** The likely cause is that collection runs. The changes of format 6 were not timed apart from that.
- **Messages of 28 calls in place of 52 cost about 3 µs** at the nodes and 2.5 at the generator. So compare builds only under one generator.

## The roofline

At scale 1, 32 cores give 26 µs for each of 1.22 million calls a second. The proxy takes about 1.3 of those. So with the generator at 14 µs the nodes must fall to 10, and nothing is left over.

| µs a call | Now | Floor | What the floor is |
|---|---|---|---|
| Nodes | 44 | about 6, estimated | 2.1 for I/O and copying in a prototype, 2 for merging and collecting at five replicas, and the rest for tokens and steps |
| Generator | 14 | about 3.5, estimated | A gRPC prototype with views and 52 calls in a message took 2.7, without a ledger |

Memory is not the limit: a prefetched 512 bytes cost 65 ns.

## Where the nodes' time goes

`scripts/profile work` at cdd2ffda, on four cores of a busy machine, so about twice the quiet times. Scale 0.02, the `quick` build. Allocations are from a run at 0.006.

| For a call of the mix, at five nodes | µs | Allocations | |
|---|---|---|---|
| Requests: decoding, tokens, admitting, answering | 16.0 | 6.4 | |
| Ordered operations | 8.8 | 1.9 | 540 µs each |
| Edits at their peers | 6.1 | 0.2 | |
| Reads | 6.0 | 4.0 | |
| Edits at their origin | 5.5 | 1.6 | |
| Collection | 3.6 | 0.9 | |
| Cold loads | 2.1 | 0.4 | |
| Checkpoints | 1.5 | 0.7 | 2.9 in a run with a longer warm-up |
| Transport | 18.8 | 5.2 | 0.46 cores here, 0.53 at scale 0.006 |
| Clients' HTTP/2, TLS, sockets | 13.6 | 1.8 | 0.33, 0.42 |
| Log | 10.6 | 0.5 | 0.26, 0.56 |
| Sleeps, wake-ups, turns | 6.0 | 0.6 | 0.15, 0.22 |
| Scrub, chores, other | 2.4 | 1.3 | |
| **All** | **100.8** | **25.5** | |

Half of it is paid for each beat, whatever that carries: those rows took no more cores at three times the load. Across the rows, the allocator takes 10 µs and `memmove` 5.

## The generator

| Change | Gain by itself |
|---|---|
| One region for each thread | Not measured alone on a quiet machine. It takes 12 µs there, and 20 to 23 were measured on a Xeon. Sending a fifth as often, as a stand-in on that Xeon, gave 22.0 to 15.8, and 1.8 at the nodes |
| Reading a name's digits by a table | Too small to see. It was done for strictness |
| Lists stay encoded in the client, and are decoded into memory that is reused | 2.5 and 2.2 µs, in two pairs of runs side by side at scale 0.015, where a message has five calls: 36.2 to 33.7, and 35.0 to 32.7. Replaced by checking the bytes, below |

That left 14 µs. The next steps were timed on four cores of a busy machine, where all code takes about twice as long. Each is one run of the `quick` build at scale 0.02, with a turn of 10 ms for about 60 calls in a message.
The nodes were the same binary throughout, so the times are scaled to 39.7 µs in their rows for reads, edits, requests and ordered operations.

| Each on top of the last | All | Decode | Check | Pipeline | Draft | Count, free |
|---|---|---|---|---|---|---|
| Before | 23.4 | 6.8 | 3.7 | 3.5 | 2.1 | 1.9 |
| Draw sessions ahead, and prefetch them and their ledgers. Make names without `format!` | 23.5 | 6.5 | 4.0 | 3.4 | **1.8** | 1.9 |
| Prefetch again, four answers ahead | 21.7 | 6.9 | **2.2** | 3.4 | 1.8 | 1.8 |
| Check a read from its bytes. Encode calls straight into their batch | 15.8 | **1.5** | 2.1 | 3.3 | 1.7 | 1.8 |
| A session's next token takes the memory of its last, and is prefetched | 16.1 | 1.6 | 2.3 | 3.5 | 1.6 | 2.0 |

- **Decoding was allocating.** Twenty of 27 allocations were for answers, and each was a cache miss on the allocator's free list. `Listing` borrows the names from the message, and leaves anything unusual to prost. Tests flip every bit, and compare the two.
- **A prefetch at the draft is gone by the answer,** at least on cores that the nodes share. I had expected one to serve both.
- **Not cloning a call to encode it gained nothing that shows,** against an estimate of 1.4 µs with cheaper routing. The pipeline's time is cache misses on its table of calls. Routing is about 0.2 µs, and was left alone.
- **The token's memory gained nothing with a turn of 10 ms,** after which everything is cold. With one thread at 36,000 calls a second and the usual turn, it took the generator's own code from 9.1 to 8.2 µs, in one pair of runs.
- Skipping lists whose bytes are unchanged was not built. Checking is mostly the first touch of a ledger's items.

So the generator takes 31% less. From the quiet machine's 14 µs that would be about 9.7 with the same messages. A thread now gets 62,500 calls a second in place of 37,500, and larger messages saved 2.5 µs before, so expect 7 to 8.
**That guess was too low: the quiet machine gave 9.2 to 9.5 at scale 0.2, so the aim of 6 is missed.** What is left is flat: sockets, TLS and HTTP/2 are about 40%, and the rest is mostly cache misses. Next to try are a smaller `Pending` and `Finished`, which are moved whole, and cores that the nodes do not share.

## What planted wrong answers showed

`ledger/planted.rs` spoils a right answer in every single way, down to each bit of each name. The ledger let three through: a claim on an item that no one added, a capital in an item's number, and a field that no one put. It now objects to them.

It also objected to one right answer. A trial of a long backlog had an item show 5 where the ledger wanted 4. Set 1; another adds 5; a checkout elsewhere buys only the set; an answer from another replica shows 5.
A session that saw only the set then decreases by 1, at a replica that still lacks the checkout. Its token is not stale there, and the decrease dies with the set. A story in `sim/tests/promises.rs` shows real replicas doing so.
The ledger now learns such an item again, unless the token was refreshed or that replica has shown the round. The trial's tokens were not kept, so it is likely, but not certain, that this was its case.

From format 6 no decrease takes from an increase that it did not see. That only lets the ledger demand more: an increase counts in full even after an overdraft.

## Faults

- **Rescues.** With west cut off for 16 s and clients reaching both sides, 44 of 48 stranded claims were answered after a rescue. Like the libraries, the benchmark rescues only on `session_unreachable`, and not a read that gets `behind`.
  A rescued session that goes on editing behind the cut then needs both sides, so 80 reads failed in that run.
  The first ledger then objected wrongly to one item, in 1,200 rescues: it expected a rescue to bring along others' edits that the session had only from a `stale_token`. `trellis check` already knew that it does not. Since then, six runs with 7,084 rescued calls had no violation, three of them on the nodes of 3192f28e.
- **Failures by cause.** Leaving out every `session_unreachable` would excuse a node that is merely late. In that run the faults and the lists' edits explained 83 of 84 failures. What they cannot explain counts against the store.
- **`peak-failure` at scale 0.05** ran once on the quiet machine, at cb2989da, with no violation. The faults explained all 156 `behind`, and 6 calls ended as `unknown`. No claim failed; their p99 was 274 ms, and 496 in the worst ten seconds.
  On a starved machine it had never got past loading its lists.
- **`backlog-busy`** ran once, shortened to a cut of 120 s, on three regions with a core each at scale 0.008. Its 63,000 edits drained in 11 s, and collection had caught up 14 s after the heal: 19 MB remembered fell to 0.5. No claim failed during the merge, and the cut explained all 3,310 failures.
- **Cores.** A restarted node inherited the generator's core. Nodes are now confined before each start, so they also size their threads for the cores that they have.

## Old lists

A month at a tenth of the peak's rate is 80 billion edits. The slice's lists need 25 billion of them, since a lent list gets the past of a household that opens sessions, and none keeps over a million ids.
Writing stores directly would be far quicker, but would tie the benchmark to one build's format. So the edits are sent, and the ids all bear today's date.

The largest run so far is at scale 0.0005, on four cores of a busy machine. Its 12.6 million edits took 795 s to send, with the nodes' CPU as the limit, so scale 0.02 would take nine hours there.
No call failed, there was no violation, and the five nodes' folders held 255 MB. But 100 calls made 143 cold loads, and a call wrote 34 KB to the stores, where the slice has 4.7 and under 1 KB. The cause was not traced, and a cache of 137 MiB is far from the peak's.

## Counting

- The virtual machine has no counters, so instructions are counted by callgrind, on `measure_hosts`. That example still wrote format 4, and on one shard it spent more on scrubbing than on requests. Now an operation takes 41,477 at five hosts, in the `quick` build. Three runs of one build, on a machine with 200 runnable threads, differed by under 0.01%. A count takes two minutes there, and not the one that was the aim.
- **A busy machine runs everything up to twice as slowly,** and that changes by the minute. But it slows all code alike. So `scripts/profile --against` scales by the time of a fixed generator's own code. Two runs of one build then agreed within 1%, and within about 5% in each row of 2 µs or more, but for the log's 10%.
- Allocations were first counted by the processor's breakpoints, which stopped the nodes from keeping up. Probes on the allocator's entry replaced them, and need no change to the product. On a starved machine those too made the nodes shed calls, so they are counted at scale 0.006.
