# What a single call costs, and how many threads serve clients

## The problem

The benchmark used only pipelined streams, so only those were fast. Most programs send each call by itself, over HTTP/1.1 or
unary gRPC, and a node served a tenth as many of those. Each call passed up to five of axum's layers and its router, had its
credential's signature checked, and over HTTP had its answer decoded into strings and written again. The number of door threads
was half of `threads`, whatever the clients did.

## How it is measured

`trellis bench --protocol` and `trellis-compare interfaces` swap only the wire beneath the Rust client's pipeline, so routing,
retries and the checks of answers are the same code for all three. Pings stay on the stream.

Figures are from `trellis-compare interfaces --rounds 1`: one node with TLS on 8 cores of a quiet virtual machine with 32 (AMD EPYC),
2,000 calls in flight, a quarter of them edits, 96,000 lists of 12 items, release builds with 16 codegen units. Old and new ran in turn.
The ten seconds include connecting, which takes the last of HTTP's 2,000 connections four seconds.

| Thousands a second (median µs of CPU a call) | Stream | Unary gRPC | HTTP/1.1 |
|---|---|---|---|
| Before | 416, 448, 425 (13.2) | 45, 49, 43 (80) | 37, 36, 35 (98) |
| Steps 1 to 5 | 435, 428, 447 (13.2) | 188, 170, 164 (46) | 135, 124, 118 (56) |
| The same, in a second series | 456, 445, 435 (13.1) | 191, 183, 169 (43) | 128, 127, 118 (56) |
| Steps 1 to 8 | 445, 442, 454 (12.8) | 228, 238, 239 (31) | 121, 120, 125 (59) |
| Without spare bytes or step 8, in a third series | 445, 443, 452 (12.0) | 253, 249, 248 (29) | 132, 139, 129 (54) |
| The same with vectored writes, as kept | 450, 461, 432 (11.7) | 246, 248, 247 (29) | 135, 120, 121 (57) |
| Target | | 300: **missed** | 400: **missed** |

## The steps

1. **No router or layers for lists and counters.** One function admits a call (`gate.rs`), and a `match` routes it. Operators'
   routes keep axum, behind the same gate. The layer for other sites' pages runs only for a request with an `Origin`, or an `OPTIONS`.
2. **JSON straight from the protobuf bytes**, by tables. A quick path for reads alone would have left two writers to keep alike.
3. **A connection remembers its latest credential.** Expiry and rights are still judged for each call. A gateway that mixes
   households on one connection gains little; a table for the whole node would need a bound and a lock.
4. **One write each time that a connection's task runs** (`listener/cork.rs`). `h2` flushes after every body of over 256 bytes.
   Hiding vectored writes from it only moves that limit to 1 KiB, and splits long frames in two.
5. **Door threads follow the load.** A fixed number is wrong either way: streams want few, since each thread pays for waking, and
   single calls want every core. A connection's kind does not show when it connects, so connections move, as strangers' already did.
6. **One wake-up for many answers** (`wakes.rs`). Tokio makes a system call for each task that another thread wakes.
7. **No shared counters for a usual call.** A connection with a credential for all lists keeps up to 16 KiB charged between calls,
   and gives it back at each review. It never counts too little. The node is borrowed instead of counted.
8. **A read on a stream is decoded over the strings of the one before it.** Decoding was 1.8% of all CPU on the peak's mix.

## Each step by itself

One later build, with one step switched off at a time: six runs of four seconds each, in turn. Median µs of CPU a call, and the range.

| Unary gRPC | µs | |
|---|---|---|
| All steps | 28.7 (26.5 to 30.5) | |
| Without 6, the one wake-up | 43.5 (41.1 to 48.7) | it saves 34% |
| Without 3, the remembered credential | 31.7 (30.7 to 33.3) | it saves 9% |
| Without 4, the one write | 27.9 (27.7 to 30.0) | no gain over hiding vectored writes; see below |
| Without 7's spare bytes | 29.1 (26.9 to 30.3) | no gain |

The stream took 8.6 µs with step 8 and without. So the spare bytes (`289693ba`) and step 8 (`8e9c9e53`) were removed again.
Steps 1, 2 and 5 were not timed apart. Step 5 let HTTP use 6.9 of the 8 cores
instead of 3.5, which is about half of its gain.

## Wrong guesses, and what is left

- **Shared counters and wake-ups seemed to be why HTTP took 56 µs.** Steps 6 and 7 gained it nothing. Its profile is flat but for
  the kernel, which takes 38% on door threads: 22 µs, where the target allows 20 for everything. Twelve points of that are in one
  unlock, probably the waking of the load's threads over loopback. Over a real network it was not measured. `POST /v1/calls` avoids it.
- **Step 4 hid vectored writes by mistake**, which its lack of a gain brought to light. So these short answers were gathered with or
  without it, and HTTP/1 copied long ones into a buffer that no account saw. That is mended. Only the row "as kept" is from after.
  For answers of this size, merely hiding vectored writes from `h2` would have done as well.
- Of a unary call, workers take 21% and the kernel 12%. Copying takes 9% and the allocator 8%, over dozens of callers, the
  largest inside `h2`. Serving `h2` without hyper's task for each call is untried.
- **The stream gained nothing that shows.** On the peak's mix at scale 0.02, on a busy machine, taking requests in is 4% of all CPU,
  rendering 2.5%, and the clients' sockets 4%. Tokens are 3% within those.

## Other sites' pages

`allowed_origins` takes exact origins and no wildcard. On a node without TLS an allowed page can do everything, so a pattern
that is too wide would be costly. An entry that no browser could send, such as one with a path, stops the start.

## Redis's pace

`scripts/compare` ran Redis flat out and Trellis at a fixed rate, and both are far cheaper flat out. Now both get the same rate.
That is kinder to Trellis, so its ratio cannot be compared with earlier ones. [Comparing](comparing.md#the-second-design) has the figures since.
