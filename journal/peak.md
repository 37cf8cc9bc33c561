# Carrying the peak: each bottleneck in turn

Unless it says otherwise, "a fifth" is the peak's rates at scale 0.2, on 0.8 to 1.6 million lists, on five machines of
4 cores with the delays in the network: the load that one node has at full size. The machines were shared with other
tenants and their speed varied by a factor of two from run to run, so these are single runs that show a direction.

## 1. The slowest 1% of claims waited for TCP

On one machine behind the demo's proxy, claims were at 163 ms at p99. On separate machines they were at 311 to 385 ms in
every region, with the median unchanged, in spikes a few seconds apart. The counters said that 99.5% took the fast path,
so the protocol was not it. `ss -ti` showed BBR, which drops a connection's window to four packets every ten seconds to
measure the round trip. With twenty connections, one was always about to.

Asking for `cubic` on every lane but bulk took p99 to 138–177 ms in the next run (one region, whose generator stalled for
four seconds, aside). No test on one machine could have shown this.

## 2. Wake-ups, not work

At a fifth, the busiest node used 1.2 cores, and `finish_task_switch` led the profile. A frame costs about 40 µs between
the two ends, whatever it carries, and so do a sync and a turn of the loop.

- Workers turn on a 2 ms beat under load, and wake between beats only to let out what a sync has freed.
- Live changes leave every 10 ms. Nobody waits for them, and an edit is visible everywhere after 90 ms at p99.
- The thread that reads peers' sockets naps until just before the beat.
- Objects are prefetched 32 at a time, since most of the rest was waiting for memory.

Together, with one worker in place of two: 0.68 cores. The price is a millisecond on every read and edit.

*Tried and dropped.* Napping on the thread that serves clients too: the second worker's answers then waited for the next
beat. Huge pages: no gain that we could tell from the noise, and their first touch stalls a thread for 5 ms.

## 3. One lost frame cost a whole catch-up

Loading at full speed overflowed a send queue. Every shard in the lost frames then stopped its stream and listed all that
had changed, while the catch-up's window stayed at its floor because the nodes were busy: 40 million edits behind and
growing. An origin now keeps 15 s of its changes and fills short gaps itself, and the window's floor is four times higher.

A cluster that is sent edits faster than it can replicate them still falls behind until the load drops, since an edit
never waits for a peer. It then caught up at 40,000 objects a second a node.

## 4. Long turns

At full size, eviction sorted a whole shard, and a checkpoint encoded one, inside a single turn of the loop. Both now go a
slice at a time. A checkpoint is still cut atomically: it encodes ahead, and encodes again what changes meanwhile.

## 5. A slow machine became a storm

In the first two full-size runs, three of the thirty machines lost up to half their processor time to other tenants. They
shed load, as they should; clients tried each shed call three times at the same node, and up to a third of that region's
calls failed. Retries after `overloaded` now have a budget and go to another replica, and the door sheds before it decodes
([shedding overload](shedding-overload.md)). We also replaced the three machines, so the next run does not show how much
the fixes alone would have done.

## 6. CPU: profiled, and still missed

A sixth of the peak on five machines of 6 cores, with 2.7 million lists, costs 22 µs an operation; the target is 13.
A third of it is the kernel's, mostly wake-ups. About a quarter is waiting for memory: each edit is applied to a cold
object at five replicas. No function of ours takes over 5%.

| Tried | The five nodes together, in cores | |
|---|---|---|
| As it was, with two workers a node | 4.21 | |
| The log waits until every worker of a beat has added its batch | 4.16 | Kept. The log's thread fell from 7% of a core to 5%; the total is within the noise |
| The same, with one worker a node | 3.60 | An operator's choice. Each worker costs a tenth of a core before it does anything |

Huge pages again showed nothing at the peak's mix: 49.5 and 50.3 µs with them, 48.7, 50.7 and 49.3 without (scale 0.04,
on one machine of 8 cores, alternately). Our first attempt at that measured nothing at all, since the allocator was built to ignore the switch.

At full size on 35 machines it was then 34 µs; [later work](cpu.md) brought that to 21 and 24. On the west node that we profiled, the thread that serves clients took 30% of a
core, and woke 5,000 times a second, for 18 connections that each send every half millisecond.

Two designs might close the gap, and neither was built. Replicas far from a list's shoppers could only log its edits,
and apply them when a claim or a checkpoint asks. And a longer beat would save up to a sixth, but would add to every claim.

## What limits it now

- **A claim waits for the slowest of five machines.** Where some are starved for tens of milliseconds at a time, p99 follows.
- **Fixed costs.** CPU for each operation is best on few, busy nodes with few workers.
- **A list that one node claims on twenty times a second** stays on the plain path once it has fallen onto it, since some
  claim of that node is then always under way there. Holding new claims back until it drains would fix the median and
  hurt the slowest 1%, so we left it.
