# Fifty thousand watches on one node

A watch is a series of reads that wait for a change (`crates/node/src/watch.rs`). To see whether one node holds
50,000, `crates/cli/tests/end_to_end/many_watches.rs` opens that many gRPC streams over 50 connections: 5,000 on one
list, and five on each of 9,000 others. It leaves them alone for ten seconds, edits every list in another region, and
demands that each watch shows its edit.

## What failed

At a node that held the lists, all was well. At one of four nodes in a region, with one thread, about 4,000 watches
were dropped within 20 seconds, after 80,716 refusals with `overloaded`. A read that is passed on waits at the other
node, but kept its place among the 65,536 requests that a worker may have under way. Some 35,000 idle watches thus
looked like an overload, and the list with the most of them like a flood.

| Option | |
|---|---|
| More places for all requests | Not tried: it would lengthen the queue of a real overload. |
| One wait for each list, shared by its watches | Not tried: it saves most on crowded lists, but each watch has its own token to honour. |
| **Places of their own for the reads of watches** | Chosen. A real request never competes with a watch for a place. |

That was not all. On a busy machine the same test still lost a watch now and then. The 5,000 on one list wake together,
a late worker sheds them as a flood, and they all came back after the same 250 ms, until three seconds of refusals
ended some. Now a shed read never ends its watch, and comes back after a random pause that grows to two seconds.
With three copies of the test on one core, all three failed before that, and none after.

## What they cost now

One run of each, in the test build (`opt-level = 1`) on a shared machine under heavy load. The node began at 22 MB.

| | Holds the lists | Passes three in four on |
|---|---|---|
| Resident memory with all open | 382 MB | 401 MB |
| CPU to open them | 5.7 s | 5.7 s |
| CPU in the ten quiet seconds | 0.2 s | 1.0 s |
| CPU to take 9,001 edits and tell every watch | 1.8 s | 1.8 s |

So a watch takes about 7.5 kB, which is **not** counted in `memory_mib`. A node refuses more than 100,000.
([Since then](admission.md) it is counted.)
One that is passed on renews its wait every three seconds, which is the higher cost of the quiet.

Server-sent events were tried once by hand, on a node that ran alone: 50,000 watches of 5,000 lists over 500 HTTP/2
connections took 218 MB, and each showed its edit. Over HTTP/1 each takes a socket, and the machine allowed only 20,000.
