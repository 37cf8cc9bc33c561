# The core's CPU on the new lattice and transport

## The problem

The aim was half of e3f7f27's CPU an operation, with default settings within a tenth of the best. **Both are missed.**
The lattice and QUIC were new, so the work began with two profiles of `peak-few-lists` with TLS, on four cores of a very busy machine.
The second was overloaded and short of cache, so it shows what each operation costs rather than the beat.

| % of the servers' CPU | Scale 0.03, two workers | Scale 0.05, one worker, 256 shards, collecting |
|---|---|---|
| The log's thread, with what it sends | 16 | 4 |
| Reading peers | 12 | 8 |
| Clients' connections | 17 | 10 |
| Checkpoints, on all threads | 8 | 12 |
| Cold lists: reading, decoding, evicting | 0 | 17 |
| Tokens | 3 | 8 |
| Collecting; merging | 0; 2.4 | 5.2; 3.1 |
| Shards' timers and notes | 7 | 1 |
| The allocator, spread over all of those | 10 | 14 |

No function of ours took 2%. The cost is cold memory, as [before](cpu.md).

## All together

A quiet machine of 32 cores ran two clusters at once, on 16 cores each: scale 0.1, TLS, the `quick` profile, 15 s. Old and new took
turns, three times, before claims lost their holds. No answer was wrong or failed.

| | µs an operation | Edit p99, ms | Read p99 | Claim p99 |
|---|---|---|---|---|
| 2 workers, before | 59.1, 57.9, 57.3 | 25, 23, 21 | 18, 16, 13 | 206, 199, 191 |
| **2 workers, after** | 54.9, 51.9, 54.3 | 14, 13, 15 | 10, 9, 9 | 176, 178, 186 |
| 21 workers, before | 91.9, 91.5, 93.8 | 324, 346, 46 | 309, 334, 29 | 485, 504, 287 |
| **21 workers, after** | 84.9, 83.0, 86.7 | 139, 264, 88 | 134, 262, 83 | 307, 428, 281 |

These runs are too short in two ways. The new build put off all its checkpoints beyond their end. That is about 2 µs of the gain, of
which a third or more comes back later, and probably much of the gain in the waits. And neither build collected anything.

## Each change

**The lattice**, by `examples/costs.rs`, both builds at once on the busy machine, one run. In ns, for lists that remember 30, 100 and 1,000 edits:

| | Before | After |
|---|---|---|
| A read with its token. A list in use keeps its unreplicated edits at hand, and a filter spares the searches through a token's names | 1,009; 2,117; 1,249 | 419; 527; 738 |
| A merge. An edit that comes after all its item's rows is appended, and they are not counted again | 1,018; 1,882; 1,069 | 808; 1,136; 1,121 |
| Collecting, for each edit. Items at rest are skipped, and unchanged bindings are copied | 1,471; 1,114; 898 | 920; 664; 817 |

Among 50,000 cold lists a merge went from 1,712 to 1,261, which is within that machine's noise, and a collection from 10,416 to 5,720.
Debug builds hold both the appended summary and the kept edits against the long way, so the oracle's tests cover them.

**Rarer checkpoints.** One longer interval for all would lengthen every start. Most of a start is reading the changed objects, so a shard
skips up to two checkpoints only while it has at least two records for each changed object, and under 8,192 in all. Its log is then up to three times as long.
The store's writers had taken 0.18 to 0.32 of 7 cores. Neither a long run nor the longer start was timed.

**Spare workers** (`node/src/worker/crew.rs`). Only as many threads wake as the turns need, and the log's thread joins all workers' frames to a peer.
The excess of 21 workers over 2 went from 34 µs to 31, and their edits' median from 16–24 ms to 8–9. The wrong guess was, again, that wake-ups are
the cost. Most of the excess is outside the kernel: 1.5 cores in the workers, each of which finds its own buffers cold, and 1.3 in what were then eleven door threads.
So the default is now also held to one worker for each 256 MiB, which gives 4 with the default memory. A large node with little load still has too many.

**Schedules side by side** (`Schedule` in `replica/src/shard.rs`). Each tick read several lines of every shard, which was 0.9% of the first profile,
and the quarter-second notes 1.2%. Those are now prefetched. Neither gain was measured alone.

## The new default, and huge pages once more

The same method, with the new claims, half as many lists, and 12 s. Six workers is what the default gives with these nodes' 1,639 MiB.

| | µs an operation | Edit p99, ms | Read p99 | Most memory, MiB |
|---|---|---|---|---|
| 2 workers | 55.1, 52.2, 53.7 | 13, 11, 12 | 8, 8, 8 | 527–534 |
| The same without `no_thp` | 52.4, 51.2, 48.5 | 12, 12, 11 | 8, 8, 8 | 594–606 |
| 6 workers | 71.5, 71.0, 70.2 | 164, 130, 243 | 161, 127, 242 | 544–548 |
| The same without `no_thp` | 71.2, 70.1, 66.8 | 71, 330, 459 | 67, 328, 457 | 652–672 |

**The default takes 1.3 times the CPU of two workers,** where it took 1.6. Half of the excess is the door's, whose threads still followed the number of workers.
Huge pages saved 1 to 5% for 12 to 22% more memory, and stay off.

**The long waits with more workers were [traced later](turns-in-two-halves.md).** The old build had them too. That cluster always had the same 16 cores, and ran on while the other one was
being checked and removed, so the method may be to blame, for some of the CPU too.

## Not built

- **Notes only for shards that have changed.** A hole may take a quiet shard's last note with its last records, so every note must cover every shard.
  One record for all shards would do, and is a change to salvage.
- **Slower commits.** At these loads some edit or claim waits for every sync, and edits are already slower than their aim.
- **A shorter token for an edit without an id.** That edit has seen all that its replica has, so its token must name those edits, or a later removal misses their second copies.
- **Reads without the beat, and peers' edits that load no cold list.** There was no time.
