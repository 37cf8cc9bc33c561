# Requests that are read in place, and answers that are not joined

## The problem

Taking requests in and answering them was the largest row of `scripts/profile`: 16 µs and 6.4 allocations a call on four busy cores, of 101 µs in all.
The generated decoder made a string of every field. The door opened every token, whose half-dozen blocks a worker then freed. A `Call` of 400 bytes
crossed between the two threads, and an edit's token was cloned for the host.

[An earlier try](cache-misses.md) at the allocations alone gained nothing. This one has another aim too: a worker that gets the token's text can
give it back unopened, when a read finds its list unchanged.

**The floor** of the door's own part is about 0.2 µs a call: 155 bytes are parsed, checked for UTF-8 and copied once, and the name is hashed twice.
The sockets' is about 0.8: each of 600 bytes is copied for TLS, encrypted, and copied by the kernel. Both are estimates.

## How it was measured

All figures are µs for a call of the mix, from the `quick` profile on four cores of a busy machine, and from single runs. Earlier runs are scaled by the generator's gauge.

- *The slice* is the usual run of `scripts/profile`, at scale 0.02. A message has 13 to 15 calls there, so what is paid for each message looms large.
- *One busy node* is the slice at scale 0.07, with two regions of which one has 99% of the traffic, and two workers. A message has 124 calls, which is nearer to the peak.

## What was kept

**1. The door reads in place, and leaves the token sealed** (`in_place.rs`, `worker/calls.rs`). A batch reaches a worker as three buffers: a short record for each call,
the edits, and one string of tokens. The host gets an edit's session itself. If it answers `NotHere`, the text is opened again.

| The slice | Before | After |
|---|---|---|
| The door: decoding, checks, and before also the token | 6.6 | 1.8 |
| The worker: prefetching and admission, and now the token | 2.5 | 6.1 |
| Handing an edit or step to the host | 2.7 | 1.6 |
| Answering it | 3.1 | 2.5 |
| **These rows** | **14.8** | **12.0** |

**The whole did not fall in that run** (93 to 99), since the fixed rows rose by more: the log, the transport and wake-ups. They follow the machine's load, and the change does not touch them.
So the gain is shown for the rows, and not for the whole. Its three parts were not timed apart. At one busy node the door's row is 0.6, of which the parser takes 0.07.

What it costs: a worker now does the 3 µs that the door did, unless it can give the token back. A bad token on a pipeline is charged as a call, and may get `overloaded` before it gets `invalid`.
Tokens of over 1 KiB, and all other kinds of call, are still opened at the door, so nothing long stalls a worker.

The hand parser knows five calls, and leaves anything unusual to the generated code. Both feed the same rules.

**2. Answers go to HTTP/2 as the workers' own buffers** (`grpc/framing.rs`, `listener/body.rs`). Copying on the door's thread fell from 0.63 to 0.33 at one busy node,
and from 1.2 to 0.9 on the slice. Other processes disturbed both later runs and calls were shed, so the sockets' whole row says little: about 6% less. Parts under 4 KiB are still copied.
Sending each part as a frame of its own would have been simpler, but costs a system call for each worker.

## The whole, old and new in turn

Runs of eight seconds at the busy node, without `perf`. The figures are the nodes' µs a call. None had a failed call or a violation.

| | Before | With 1 | With 1 and 2 |
|---|---|---|---|
| Stream, scale 0.05 | 30.8, 34.3, 29.0 | 31.1, 34.0, 33.8 | 29.8, 32.6, 29.4 |
| Unary gRPC, 0.01 | 98.5, 108.5 | | 98.1, 106.2 |
| HTTP/1.1, 0.008 | 137.7, 177.5 | | 133.1, 174.3 |

**No gain in the whole stands out from this noise**, which is as the earlier try found. The builds also differ by some unrelated commits, and none has the short read that step 1 allows.

## What failed

| Tried | Result |
|---|---|
| `tracing`'s `release_max_level_debug` | 0.30 → 0.27 on the slice, and under 0.05 at one busy node either way. A disabled span is still built, probably because a dependency turns on the feature `log` |
| Prefetching tokens and edits a few calls ahead, as each is taken | 0.33 → 0.28 in the two functions that first touch them, in a run whose other rows fell as much |

## Not built

- **Holding back the workers' wake-ups while the door dozes.** Tokio already skips the system call unless the thread waits in `epoll`.
- **Charging accounts for each batch.** Judging a call takes 0.09 at one busy node, and the clock already is read once for 32 calls.
- **A slimmer `Pending`.** Issuing and redeeming tickets take about 0.15 there.
- **Recycling a batch's buffers.** They are three allocations for each worker and message.

What is left of these rows at one busy node is mostly tokens (2.4) and waiting for lists' memory (1.4).
