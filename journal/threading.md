# Threads: who does what, and how seldom they wake

## The problem

The whole cluster may spend 13 µs of CPU on an operation. On the virtual machine where this was measured, waking a
thread and making one system call costs tens of microseconds: a node that gets 200 requests a second, one at a time,
spends 283 µs on each. So the design question is how many operations share each wake-up, and what a read, three
requests in four, costs besides.

## The design

| Thread | How many | Does |
|---|---|---|
| door | one for every two workers | gRPC and HTTP, each on a runtime of its own that [keeps the beat](cpu.md). Decodes, checks, opens tokens, and splits a batch by worker. |
| worker | `threads` | Owns a `Host` and its shards. Admits, asks the host or passes on, renders answers. Never waits for I/O. |
| log | 1 | One group commit for all workers. |
| store | a few, by kind of job | Cold reads, scans and checkpoints, so that none queues behind another kind. |
| peers | see `mesh.md` | Frames and heartbeats. |

- **A batch stays a batch.** It takes one lock for each worker that it concerns, and its answers come back in one
  buffer. A request has no task, timer or lock of its own: it is an entry in its worker's table, which a sweep holds
  to the five-second deadline.
- **Answers are written once, as protobuf, from the core's bytes.** A pipeline sends them as they are. So does a node
  that passed the request on. Single calls and JSON decode them again, which is cheap beside their other costs, and
  leaves one path for all.
- **Workers keep a beat under load** (`worker/pace.rs`), and drop it when a rest gathers nothing, so a lone client
  does not pay for it.
- **A watch is a read that waits for a change** (`watch.rs`, `worker/waiting.rs`). It needs no queue, and is passed
  on like any other read.

## What was measured

One node with two workers, on a 32-core machine that others were using (load 9 to 16). A throwaway generator sent an
open loop over four pipelines, one batch on each about every 250 µs: three reads of a 25-item list to each edit, all
with tokens. Runs took 5 s. CPU is the whole process's, log syncs included.

To see the shell alone, the host was first replaced by a stand-in that logged 80 bytes an edit and copied out a fixed
list. The machine's hiccups put p99 anywhere from 0.5 to 68 ms with every variant, so only medians are compared.

| At 250,000 requests a second | µs each | Read p50, ms | Edit p50, ms |
|---|---|---|---|
| Workers turn for every input (2 runs) | 5.0–5.4 | 0.3 | 1.4–1.5 |
| **Workers keep a 1 ms beat** (5 runs) | 3.2–3.8 | 1.0–1.1 | 2.5–2.7 |
| The door keeps a 0.5 ms beat too (5 runs) | 3.3–3.7 | 1.4–1.5 | 2.9–3.1 |
| The same, with lists built by generated code (2 runs) | 3.7–3.8 | 1.4 | 3.0–3.1 |

At a million a second, with four workers, the chosen variant took 2.5–2.7 µs. **The aim of 2 µs is not met.** At
250,000 a second, two fifths of the time is the kernel's, mostly wake-ups, and an eighth is copying answers. The door
takes half of it all, and its profile is flat.

With the real host, on a node that runs alone, with 2,000 lists, it held 800,000 requests a second at 2.8 µs each.
50,000 watches over gRPC opened in 2.2 s, took 400 MB, and 1.6% of a core while nothing changed.

An idle node of the five-region demo has 13 threads and 32 MB, and takes 1.3% of a core, three quarters of it for
heartbeats.

## Overload

Requests are shed by how long they have queued, not by how many there are, and only once the queue has stayed late
(`admission/shedding.rs`). The same generator flooded one list with 900,000 requests a second, beside 20,000 a second
for 500 other lists.

| | Neighbours' requests refused | Their read p99, ms |
|---|---|---|
| Only the worker sheds floods | 2,650 of 80,000 | 126 |
| **The door's queue gives each list a share too, and the worker stays wary for a second** (2 runs) | 0 of 100,000 | 42–70 |

Offered 2.4 million a second, three times what it had held, the node stayed under 220 MB and served about 600,000 a
second. There the one door thread was the limit: it checks a request in full before it finds the queue full, and the
excess waits in the clients' sockets for seconds.

## What failed

- **A beat for the door.** It saved nothing measurable, and added 0.4 ms to every request. A [later one](cpu.md)
  is roused by answers.
- **Shedding a flood only after the queue had been late for 100 ms.** Shedding made the queue punctual, which ended
  the shedding, and in the next 100 ms the flood filled the queue for everybody.
