# Watching peers, and getting frames to them

Raft groups never tick: elections and gathers follow one view of the peers. So that view has to notice a
death quickly, hardly ever be wrong, and hide a dead link from the protocol altogether. `crates/mesh` forms
it without I/O; `crates/transport` gives it sockets.

Figures marked *simulated* come from the seeded network in `crates/mesh/tests/network`. The rest come from
one shared, busy virtual machine with 32 cores, with all nodes in one process on loopback, mostly through
`examples/measure_transport.rs`. They are single short runs: trust the ratios.

## A dead node and a dead link look alike

Both begin as a missing heartbeat. Relays must cover for the link, yet not keep the node alive.

Flooding link states was the first plan, and was not built. Thirty neighbours' lists of thirty would be on
the wire although links nearly always work, and a dead node would stay "reachable" until the last relay's
timeout had come and been flooded. Instead a node asks for routes only when a heartbeat is 70 ms late, and
neighbours answer with whole paths and the target's latest *pulse*, a counter that only the target advances.

Simulated; the worst over 20 seeds and every pair, in ms. The first number is for the five regions' round
trips (60–150 ms), the second for 300 ms everywhere.

| | Death to `Down`, less the one-way delay | A cut link looks like a death for | A one-way link does for |
|---|---|---|---|
| Ask only at the timeout | 351, 404 | 137, 306 | 179, 461 |
| Ask early, believe any offer | 468, 404 | 0, 76 | 0, 151 |
| **Ask early, believe only while the pulse advances** | **351, 404** | **0, 76** | **0, 151** |

Only links that work both ways are used. TCP needs both anyway, and it makes reach symmetric for free.

What failed: round trips were first the least of the last 16 samples. After a one-way cut the backlog of old
heartbeats replaces all 16 at once, so that stale heartbeats pass for fresh. Samples are now kept by time.

## Ailing

A node judges its own disk and threads, and says so in its heartbeats. Dropping out is judged by a leaky
bucket that one outage cannot fill, so a restart or a heal is trusted at once and the second within four
seconds is not. At first the bucket drained only during calm, and a test over random cuts showed the flaw: a
link that had recovered shortly before a long cut came back distrusted. It now forgets after six seconds.

Five nodes with TLS, their live and bulk lanes saturated, sharing two cores with 16 spinning threads for a
minute, were never once `Down` or `Ailing`. Nor were they after all being stopped for three seconds.

## Clocks

Overruling the local clock takes a majority of *all* regions on one side of it. The median of those that are
known would not do: two wrong clocks among three known would win. The price is that a node with a wrong
clock keeps it until it has heard a majority that disagrees. And while only a bare majority is known, one
slow clock among them holds `passed_micros` back, which delays expiry and nothing else.

## What an idle node costs

Nearly all of it is waking a thread, about 70 µs each time on this machine. With TLS, in percent of a core:

| Neighbours | 5 | 16 | 30 |
|---|---|---|---|
| Every 100 ms; 150 ms above 16 neighbours | 0.63 | 1.18 | 1.30 |
| **100 ms under load; when idle, 25 ms for each neighbour, up to 400** | **0.54** | **0.40** | **0.71** |

So a node that has sent next to nothing for ten seconds beats more slowly, and its death takes up to 650 ms
to notice. With four neighbours or fewer nothing changes. Reading heartbeats in batches would also save
wake-ups, but would blur the round trips and clocks that they measure.

## Who writes a frame

One 1,000-byte frame to each of four peers on two lanes every millisecond, without TLS, in µs for each frame.
Every receiver is idle and has to be woken, which is the worst case.

| | The caller | Other threads, both ends | Together |
|---|---|---|---|
| Queue it, and wake a writer | 4–5 | 39–52 | 42–57 |
| **Write on the caller's thread unless backed up** | 17–20 | 21–26 | **38–46** |

The direct write wins by less than expected, and moves the work onto the host. It stays because it also takes
a thread switch off the claim's path. If hosts become the bottleneck, measure again: the choice is one arm in
`Connection::send`. Either way a frame costs far more than its bytes, so the real lever is to send fewer.
TLS adds about 2 to 10 µs.

One lane carried about 700 MB/s at 150 ms through the demo's proxy, with or without TLS. That shows only that
the transport is not the limit, since the proxy ends TCP at each side. On a real long link the send buffer
is, and 50 MB/s at 150 ms needs 7.5 MB of it. The transport asks for more than Linux's automatic 4 MB where
`net.core.wmem_max` allows. This has not been measured with a delay in the kernel.

## Coming back after a cut

A connection that has been cut for minutes may stay dead for minutes more, and so may a dial. After half a
second of silence fresh dials start every 200 ms, and after a second the connections for frames are reset.

| Cut | All `Well` again after | The first frame is there after |
|---|---|---|
| 1 to 20 s, in the demo's proxy at 150 ms | 151–222 ms | 522 ms |
| 600 s, the same | 222 ms | 496 ms |
| 1 to 60 s, every packet dropped by the kernel, no delay | 14–48 ms | 1 ms more |

The first frame waits for its lane's dial and handshake: two round trips, or three with TLS. On a real long
link the heartbeats' connection needs them too, where the proxy revives the old one.

Both ends write to one connection for each lane. That halves the sockets, and lets a node answer one whose
address it does not know yet.

## A route with no way back

2027-01-05. Every link of a route works both ways, so reach was taken for symmetric. But a relay offers routes only to its own neighbours. In seed 520264
of `691761a` the followers reached their leader through two relays, the second of which had none of them for a neighbour. The leader reached nobody, they
called it well, and no election came. A route through a node that is no neighbour now makes its target `Ailing`. Refusing such a route would
lose a node whose way back takes another path, and passing offers on for strangers would make every cut cost more heartbeats.

That left a single follower which its leader could not answer, while the others called the leader well. So a node also watches any stranger that
relays for it, which then has it for a neighbour. Only if that link is dead too is there still no way back.
