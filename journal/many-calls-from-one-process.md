# Many calls from one Python or TypeScript process

## The problem

Each call was one HTTP request, and a request costs these runtimes far more than the call's logic: about a millisecond in Node's `fetch`.
Python's calls blocked, and each watch needed two threads, so 120 watchers froze an asyncio backend. A call at a silent node waited for 6 s.

## Gathering calls

- **Chosen:** `POST /v1/calls`. The first few concurrent calls leave singly, so a quiet client behaves as before. The rest gather for a millisecond.
  The node sends each through its usual route, so later operations need nothing new, and writes each answer on a line when it is ready.
- One JSON array as the answer would make an edit wait for the claim beside it.
- `batch` is all or none, on one list, under one id, so it cannot carry independent calls.
- gRPC's stream is out of a browser's reach, and would be the libraries' first dependency.

Adds a second from `clients/throughput`, with 500 callers for 5 s against a lone debug node. Old and new ran in turn, on one shared core of **a very busy machine** (load 60 to 100 on 32 cores).

| | Before | µs of CPU | Gathered | µs of CPU |
|---|---|---|---|---|
| TypeScript | 1,000; 568; 793 | 992 to 1,736 | 15,824; 12,042; 10,388 | 54 to 86 |
| Python, asyncio | | | 11,095; 10,508; 11,380 | 75 to 87 |
| Python, 500 threads | 3,066; 1,751; 1,966 | 324 to 561 | 4,477; 4,785; 4,471 | 199 to 219 |

The target was 10,000. Threads miss it: waking one for each answer costs more than the call. A hand-over of our own, with one wake-up for many calls, took 163 and 179 µs
against 184 and 195 just before. That was not worth its code ("Draw ids cheaply in Python, and try a cheaper hand-over to the loop", undone by the next commit).
Writing ids without `uuid`, and keeping the clocks' median, gained 5 to 20 µs, which is within this machine's noise.
500 asyncio callers on *one* session reached 6,600, since their tokens must be joined in each round.

A second hand-over was kept (`background.py`). A caller waits on a bare lock, with no `Future`, and only the first caller of a round wakes the loop.
These are 500 callers for 4 s, in turn on a quiet machine of 32 cores.

| | Adds a second | µs of CPU |
|---|---|---|
| Threads, by `run_coroutine_threadsafe` | 3,358; 3,009; 3,591 | 388; 403; 338 |
| Threads, by the new hand-over | 4,998; 5,186; 5,456 | 244; 233; 224 |
| asyncio, which has no hand-over | 12,584; 12,703; 13,043 | 79; 79; 77 |

Two more trials showed no gain on a busy machine, where the new hand-over took 194 to 249 µs. Ids without `os.urandom`, which lets go of the GIL, took 233 to 254.
Callers that also woke each other in a chain took 209 to 254. Neither was committed. The kernel takes a quarter of what is left, and Python's garbage collector 15%.

## Python's logic, written once

- **Chosen:** the logic is asyncio code, and the blocking classes hand each call to one loop on a background thread. Sessions lost their locks, and threads' calls are gathered too.
  The price is that thread, and care at a fork: the child keeps its parent's loop from being collected, and closes none of its connections.
- Generating a blocking copy, or generators without I/O, would need two transports and two kinds of lock, and would leave nobody to ping while a call waits.

The standard library has no HTTP client for asyncio. `connection.py` is about 90 lines of HTTP/1.1, which keeps the package free of dependencies. `aiohttp` was not timed.

## Leaving a dead node

A timeout on the call cannot do it, since a claim may rightly take seconds. So the HTTP libraries now ping as the Rust one does, and count time in ticks, so that a stalled client blames nobody.
If a silent node were shunned at once, one hiccup would move its lists for 25 s, so silence ends with the next response, and only a ping that times out shuns.
A silent node is asked by pings alone whether it is back. A ping that fails fast counts for nothing: a node that is stopping refuses connections, but still answers its calls.

With the nearest of five nodes frozen, on the same machine, the first add took 136 to 151 ms in Rust, 183 to 185 in Python and 193 to 201 in TypeScript, and the next under 10.
That includes the 50 ms before the first ping. The command line keeps 300 ms, since its next run has no token with which to find an edit that went elsewhere.
