# Turns in two halves, and reads where they arrive

## The problem

On one machine the peak's mix took about 50 µs of server CPU an operation, against a target of 20. A read's p99 was 9 to 10 ms, against 2.
With six or more workers it was [70 to 460 ms](cpu-of-the-core.md), and nobody knew why. **The targets for CPU and for waits are still missed.**

## How it was measured

`trellis bench scenarios/peak-few-lists.toml --scale 0.2`, with TLS and 0.01% loss, on a virtual machine of 32 cores that ran nothing else.
Release builds had 16 codegen units and no LTO. Runs measured 8 s on 120,000 lists (12 s on 200,000 in the first table), so they have **no checkpoints
and no collection**. CPU by thread is from `/proc`. A tracer noted each long part of a turn, with its wall time and its CPU time.

## The long waits with many workers

| `6a055588`, single runs | µs | Read p99, ms | The generator's own lateness, p99 | Seconds that the machine waited for its host, in about 105 |
|---|---|---|---|---|
| 2 workers | 43.2; 47.9 | 11; 16 | 1.1; 2.4 | 1; 145 |
| 6 workers | 61.1; 56.4 | 21; 224 | 7.7; 205 | 33; 145 |
| 12 workers | 65.3 | 133 | 118 | 173 |

**The long waits are the generator's.** A call is timed from when it was due, and in every such run calls had *left* nearly that late. No part of any turn took over 46 ms.
It happened on a calm host too (35 ms, of which 23 were lateness). More workers and door threads mean more and smaller answers, and more threads
to run beside the generator's. Which of those makes it late was not separated. The first guess, a gap in the crew's relief, was wrong.

Workers take 58% of the CPU, doors 23, the log's thread 11 and peers' packets 7. With 64 shards instead of 1,024 the sum was the same.
A beat of 1 ms took 13% more CPU than one of 2, and one of 4 ms took 11% less. Those runs were on the busy host, so their waits say nothing. The beat stays.

## Reads where they arrive: built, and removed

A door thread took the worker's lock, and gave it the requests that it had just read. It looked at its sockets every millisecond.
The commit is "Answer reads on the thread that has read them, …", and "Leave requests to the workers' turns again, …" removes it.

| 3 workers, in turn | µs | Read p50; p99 | Claim p50 | Cores: doors; workers | Doors' wake-ups a second |
|---|---|---|---|---|---|
| Before | 44.9, 47.2, 49.1 | 3.6 to 3.8; 7.3, 7.6, 9.7 | 150.5 to 151.6 | 2.6 to 2.9; 6.1 to 6.8 | 9,500 |
| At the door | 63.9, 64.0, 65.1 | 2.2 to 2.4; 14, 46, 18 | 149.5 to 150.5 | 7.1 to 7.3; 6.0 to 6.2 | 29,000 |
| The same, looking only on the beat | 63.8 | 2.3; 26 | 150.5 | 7.1; 6.1 | 29,000 |
| The same, on fewer and busier threads | 56.9 | 2.1; 18 | 149.5 | 6.0; 5.5 | 13,000 |
| The same with a beat of 1 ms | 68.0 | 2.5; 28 | 151.6 | 7.5; 6.4 | 33,000 |
| The same build, leaving requests to the turns | 49.6 | 3.3; 7.3 | 149.5 | 3.3; 6.5 | 15,000 |

**It saved a read 1.4 ms in the median, and cost 36% more CPU.** The generator fell behind too, by 5 to 33 ms. The wrong guess was that the work would move. The doors gained 4.5 cores, and the workers lost next to none.
The likely reason is that every shard, list and allocator page now passed between cores, but this machine has no counters to show it. The busier doors were also dealt more threads, which roused each other.
So on such a machine a read's p99 of 2 ms cannot be had together with less CPU.

## What was kept

1. **A turn has two halves** (`node/src/worker/turn.rs`). Claims' messages and requests come first, and the log gets its batch. Peers' edits and timers run during the sync, and their records share the next one.
2. **Shards do their chores in different ticks** (`Host::stagger_chores`). They had all begun together, and so stayed together: one tick in ten did all the work.
   The tracer had shown flushes of 8 to 20 ms, seven a second. Most of those had gone before this change, probably with [the allocator's walks](fast-path.md). No run shows a gain of its own.
3. **A read that waits for nothing takes no place, ticket or copy of its token** (`Worker::read_now`). Switched off in the build above, one run took 66.5 µs against 63.9 to 65.1.
4. **A door that will wake within 0.5 ms is not roused.** Each wake-up reads and writes every connection.
5. **The default is one worker for each GiB**, and up to four in a smaller budget. With the 3,277 MiB of these nodes it was twelve, and is four.

| `e122c0ab` and the same with 1 to 5, in turn | µs | Read p99, ms | Edit p99 | Claim p50; p99 | The generator's lateness |
|---|---|---|---|---|---|
| Before, 3 workers | 50.6, 51.3, 53.3 | 9.5, 14, 26 | 14, 19, 28 | 151.6 to 152.6; 173, 195, 184 | 1.8, 4.5, 13 |
| **After** | 50.4, 48.0, 49.3 | 46, 7.8, 9.7 | 48, 12, 13 | 150.5 to 151.6; 212, 170, 213 | 33, 1.6, 2.2 |
| Without 4 | 53.5 | 17 | 19 | 151.6; 175 | 5.6 |
| With fewer and busier threads, not kept | 48.7, 48.9 | 41, 26 | 42, 28 | 151.6 to 152.6; 198, 193 | 28, 11 |
| The default: 12 workers before; 4 after | 66.9; 56.4 | 15; 21 | 18; 24 | 151.6; 172 and 180 | 5.2; 8.8 |
| Scale 0.02: before; after | 138; 123 | 7.7; 4.9 | 10.5; 7.4 | 147.5; 165 and 162 | 1.0; 0.9 |
| Scale 0.05: before; after | 76; 81 | 8.0; 6.2 | 13; 52 | 148.5 and 149.5; 205 and 228 | 1.0; 1.0 |

**The gain is about 4% of the CPU, most of it from 4, and a millisecond of a claim's median.** Both are near the noise. At scale 0.2 no gain in any p99 shows through the generator's lateness.
At the two smaller scales, in single runs, a read's p99 fell by 2 to 3 ms. No answer was wrong, and no call failed.

Two things were not traced. In a few runs of either build, a claim's p99 was 200 to 215 ms in most seconds, while reads and edits were normal. And at scale 0.05 the door stood in less often than before,
probably since a turn now counts for up to 2 ms of its usual length, and not 0.7.

Single calls gained nothing. In one round of `trellis-compare interfaces`, before and after, the stream did 391,000 and 407,000 a second, unary gRPC 211,000 and 219,000, and HTTP/1.1 111,000 and 109,000.
The profile of an HTTP call is still flat: of a door thread's time, the kernel takes 26%, the allocator 8, and no library over 6.

## Not built

- Opening tokens in the worker, so that only a request's bytes cross between cores.
- Moving shards between hosts, so that their number follows the load. A worker's fixed cost is in its own buffers and frames, whichever thread runs it.
- The simulator still flushes a host once in each turn. To the protocol, the two halves are two turns, of which the first runs its timers late.
