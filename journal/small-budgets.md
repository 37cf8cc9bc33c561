# Keeping a small budget

*5 January 2027*

**The problem.** After [admission](admission.md), a credential for all lists that flooded new lists still took 320 to 340 MiB
of 256. We blamed the queues. They were the smallest part.

All figures are of three secured nodes on one machine, over loopback, with 16 shards and a budget of 256 MiB, built without
link-time optimisation. The flood lasted 15 s. Each is one run, on 32 cores with a load of 100 to 200, so take them as rough.

| Peak of the fullest node, MiB | 2 workers | 8 workers |
|---|---|---|
| Before | 306 | 353 |
| Queues that follow the budget, and a quarter of the cache as its only slack (test build) | 298 | |
| And a cache of 43 MiB instead of 85 (test build) | 223 | 347 |
| With all of the choice below, but 48 MiB of slack | 196 | 233 |

## The choice

- **The cache is a third of what is left after the fixed part**, not of the whole. That halves it at 256 MiB, and takes an eighth
  off it at 1,024. `node/src/memory.rs` now has the whole division.
- **The allocator returns freed memory after 10 ms, not a second**, if a worker has less than 256 MiB. This was most of what each
  further worker cost. We did not measure its CPU, so larger budgets are left as they were. The allocator's bindings have no name for
  that setting, so the process starts itself again with it in the environment.
- **The cache's slack is 32 MiB for the node, not for each worker.** That much had also let one full list lie in a small cache without
  shutting others out, so long lists are now left out of the count.

**What failed.** With one slack for clients and peers, the other replicas were full as soon as the origin was. They dropped its
changes, and fell 240,000 edits behind. Now clients are refused at a quarter of the slack, and no replica was behind after the flood.

A full list no longer fitted the smaller cache, and was read anew all the time. While a household read it, a neighbour's p99 was
162 ms instead of 27. With room kept for it, that was 11 ms against 16 before, side by side.

That room costs memory. The `attacks` example floods five nodes that also hold a full list: it took 422 MiB before, 262 to 284 with
48 MiB of slack, and 201 and 244 with 32. Halving the queues again gained nothing (198 and 249).

## What HTTP/2 kept uncharged

| Attack | Peak before, MiB | After | The cause |
|---|---|---|---|
| 200 strangers send heads of 400 bytes, each naming 400 fields | 203 | 61 | A call that waited for its turn was charged 2 KiB, whatever its head |
| 200 strangers open 5,000 calls each | 238 | 159 | Each could hold 2 MiB, and evicting was slower than they sent. They overfilled the clients' pool |
| A household opens 1,300 calls on each connection, and lets it idle | 118 | 56 | The table of streams never shrinks |

An honest client was hurt too: more than 20 calls that were cancelled before the node had seen them ended their connection. That
was the library's defence against floods of resets, which the accounts already slow.

## What it leaves

- Under the two crowds of strangers a neighbour's p99 was 300 to 470 ms, against less than 100 in peace.
  That is [mended](neighbours.md).
- With three such floods of five nodes on one disk, the neighbour's p99 was 1.5 to 4.5 s, and 1.8 s before this work. One request of
  about 20,000 failed, in a run with the halved queues.
- With 5,000 watches open as well, the flood took 229 MiB. It was not tried beside unread answers of a full list.
