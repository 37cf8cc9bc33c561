# One sender for all workers

## The problem

Transport, log and wake-ups took about 17 of a call's 44 µs at scale 0.2 of the slice. At the peak they may take 2.
**No gain in CPU is shown below.** Every run shared four cores of an overloaded machine, where the nodes missed most beats.

## What a node does in a beat of 2 ms

This is worked out from the code and the mix, and was not measured.

| Scale | 0.02 | 0.2 | 1 |
|---|---|---|---|
| Calls | 10 | 98 | 490 |
| Workers; those whose threads wake | 1; 0 or 1 | 3; 2 or 3 | 12; 4 to 6 |
| Commits of the log, each of three writes and two syncs | 1 | 1 | 1 |
| Writes to each peer before: one for each thread, one after the sync, and one for each worker that is busy then | up to 2 | 3 to 7 | 5 to 13 |
| The same now | up to 2 | 2 to 5 | 2 to 8 |
| Packets to all four peers | 4 to 8 | about 20 | about 100 |

Two thirds of the packets carry an entry of 770 bytes or its copy, and no packet holds two. An acknowledgement leaves by itself only if nothing else does for 3 ms.
At scale 0.015 the timers caused an eighth of the writes, for those and for copies together.
If a packet costs 5 µs at its two ends, a write 10 and a commit 300, the peak's floor is about 2 µs a call before any wake-up. So the aim is out of this design's reach, or just within it.

## What was changed

1. **One sender** (`node/src/worker/sender.rs`). All workers add to the same frames, in buffers that are used again. On the beat, the last thread to end its first halves writes.
   So a poll or an offer can wait for the slowest of them. After 0.5 ms any thread that comes by sends it. What a sync frees waits for nobody.
2. **Arriving frames are split by worker once** (`node/src/frames.rs`). Before, each worker that a frame concerned looked through all of it.
3. **Packets and datagrams share allocations** of 6 and 8 KiB.
4. **The tunnel takes one packet at a time from the library,** which limits each packet of a batch to the length of the first.
5. **Frames are compressed only on a lossy link that is full, or one that needs three copies.** Compression had taken 0.6 to 1.3 µs a call.
   **This was taken back.** On a quiet machine at scale 0.2, bytes between regions rose from 41.6 to 55.7 MB/s, and no gain in CPU showed: 34.4 to 36.0 µs, against 35.3 in the one undisturbed run before it.
6. **A door thread that was roused dozes again,** where it used to wait for its sockets and so woke once more.

## What was measured

All six together; none was timed by itself.

| | Before | After |
|---|---|---|
| µs a call at scale 0.015 with four workers, in turn | 134, 142 | 131, 139 |
| MB/s between regions in those runs | 3.5, 3.6 | 3.8, 3.8 |
| The same at scale 0.02, one run each | 4.3 | 5.3 |
| Allocations a call at scale 0.006 with one worker: sending; receiving | 3.6; 1.6 | 2.6; 2.8 |
| `bad-network.toml` at 0.005, side by side: claim p99 in ms with 1% loss; 5%; jitter | 334; 289; 299 | 330; 307; 274 |
| Under its cap: claim p99; failed claims; claims that left a region unheard | 3,080; 46; 545 | 2,245; 37; 620 |

The differences in CPU and waits are within the noise. So are those in allocations: the later run kept more beats, and its untouched log made 1.5 a call for 0.5.
At such loads a frame holds one or two messages, and there is nothing to join.

## Not built

- **One sync for each commit.** The second one [tells damage from a torn write](bugs/last-write-damaged.md). On this machine's ext4, which has no journal, a third of a sync goes to writing the inode.
- **No copies at 0.01% loss.** That would save about a third of the packets, and one claim in a thousand would wait a round trip more.
- **`sendmmsg`.** Over UDP a batch ends at a short packet, so urgent datagrams probably take a system call for every one or two. The benchmark uses the tunnel, and cannot show that.
- **Frames that the log's thread can release without their worker.** A worker that is busy when a sync ends still writes by itself.
- **Reusing the hosts' own buffers.** `Outbox` allocates 4 KiB for each peer and lane in each turn.
