# An edit's answer is written at once

## The problem

After [the first short paths](short-paths-measured.md), a request's own way through a node still took 11.3 µs a call: the rows `request`, `read` and `edit at origin` of `scripts/profile`.
Half of that was for the one call in four that is an edit. That is 24 µs each, of which binding, logging and merging it took 7.

The rest was carrying the edit about, and mostly its token.

- A token is half a dozen blocks of memory. It was opened into the spare one that had been recycled last, often by another core.
- It waited in the outbox for the sync. Then it was encoded and sealed, often on the log's thread, which found every block in the worker's cache. Answering took about 4 µs an edit.
- The request was cloned, its token's text was copied, and a ticket's record was written, to be read after the sync.
- The list was looked up twice, and the gate's three questions each found a cold line of the shard.

A sampled profile met 1,209 lines of code on 253 pages under an edit, and 759 lines on 133 pages under a read. Those are lower bounds, in the `quick` build.
All of a call took 6.6 allocations, of which 1.3 were in these rows. So their number is small, and each is slow.

## The floor

A read must wait for memory three times in a row: the place in the shard's table, the slot, and the kept bytes. That is about 20 lines on three pages, and the seal takes 0.15 µs.
An edit needs the list's rows in place of the kept bytes, about 35 lines, and appends to six buffers. It opens one token and seals another, and needs to keep nothing but 230 bytes until the sync.
With the waits overlapped, that is an estimated 0.6 µs a read and 3 µs an edit. **Neither is near:** they now take about 5 and 18, with the door's decoding.

## How it was measured

One build had a switch for each change. All nodes changed the switches together every 170 ms, and each sample of `perf` was put down to the setting of its moment.
That was the slice at scale 0.04, for 30 s, on four cores of a busy machine. The switches and `trial.py` are in commit `9d38df8e`.

The figures are µs for a call of the mix in those three rows. In brackets they are a share of all other rows, which takes out most of the machine's noise. A difference under one point means little.

| | First run | Second run |
|---|---|---|
| Before | 9.5 (21.3%) | 11.3 (24.5%) |
| 1. The short edit | 8.0 (18.2%) | 9.4 (20.7%) |
| 1, and 2. Reads first | 8.8 (19.6%), disturbed | 9.0 (19.3%) |
| 1, and 3. Prefetching the shard's stable point | | 9.5 (20.1%) |
| 1 to 3 | 8.1 (17.6%) | |
| 1 to 3, and 4. Prefetching buffers' room | | 9.2 (20.2%) |
| 1 to 4, and 5. Keeping a view's room: **as kept** | | 8.3 (18.4%) |
| 1 to 3, with prefetching a few calls ahead | 8.0 (17.7%) | |
| The same for every step of the lookup | 8.0 (17.9%) | |
| All of these | 7.9 (17.3%) | 9.4 (19.3%) |

So the short edit gains 1.5 to 2 µs a call, or a sixth of these rows. The other four together gain 0.3 to 1 more, and none of them stands out from the noise alone.
Neither run had a failed call or a violation.

## The changes

1. **The short edit.** In a clear shard, an edit whose token the list covers asks no gate (`replica/src/shard/plain_edit.rs`). The worker gets the answer back at once, with the batch that it must wait for.
   It writes the answer, holds the bytes (`node/src/worker/held.rs`), and opens the next token in the same memory.
   The general path calls the same function after its gate. The simulator's edits take the short path too, and debug builds assert that the gate would have let each through.
2. **Reads first.** Of 32 calls, the reads are taken before the rest, unless an earlier call is for the same list (`node/src/worker/intake.rs`).
3. **The stable point.** To prefetch it, the code had read a cold field that said where it was.
4. **Room in buffers.** The next few lines of the answers, the log's batch, the peers' frames and the changes for resending are asked for before they are written.
5. **A view's room** outlasts one change, so that an edit and the read after it free and allocate nothing. A second change with no read in between frees it.

**What it costs.** There is now a second place where answers wait for a sync, and the simulator does not run it. A test on real processes stalls the syncs and expects `unknown`. It fails if the answer is not held.
On a stalled disk such an edit gets that error after 4.7 s, by the worker's deadline, where the host's gave it after 4.5.
Households' edits, single calls, long edits and those with `copies: 2` still take a ticket, and gain only the skipped gate.

## What failed

**Prefetching a few calls ahead.** The sweeps over 32 calls wait for 1 µs a call, and do nothing meanwhile. So each step was asked for one to four calls before its use, between the work on other calls.
That made the lookup 0.15 µs cheaper and the prefetching 0.3 dearer. The samples stay on the instruction after each prefetch. The likely cause is that a prefetch which misses the TLB holds up
what follows it, and only a sweep lets those walks overlap.

## Not built

- **A smaller slot, or a header of two lines.** A read touches most of its ten lines, but on one page, and the wait is for the page.
- **Pools for the buffers of calls and answers.** Their allocation takes about 0.2 µs a call in all.
- **A new encoding for tokens.** Reading and writing them takes about 0.6 µs a call, and sealing 0.3.
- **Cheaper names while a replica lags.** A list with 32 or more edits that some replica lacks keeps no record of them, so each read searches its rows. In [the fourth peak](fourth-peak.md) finding such edits
  took a tenth of the workers' time at a lagging node's peer. A longer record would need up to twice the list's own memory, just when the cache is fullest.
- **HTTP/1.1 at 400,000 calls a second.** That allows 20 µs a call, and [the kernel alone took 22](lean-door.md#wrong-guesses-and-what-is-left).
