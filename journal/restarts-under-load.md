# Restarts under load

## The question

At full size, a region's return from a power loss failed 5% of a run's calls, and an operation cost more after each restart.
One machine showed causes for both. It keeps its data in memory, so it cannot show a start from a cold disk, nor several workers on machines of their own.
Five machines at a third of the peak are to answer: does a group now stay within its CPU through a power loss, a long cut and a refill? And do a longer beat, or door threads sized by CPU time, leave it more room?

All figures are of the `quick` profile, and from single runs unless a table has several columns of them.

- *One machine* is `peak-few-lists.toml` at scale 0.06, with 64 shards and one worker. Each node was pinned to one core, of which it used about 70%. Other work ran beside it.
- *Five machines* had 8 cores each, 341 shards and 5.3 million lists. Their network took about 1.5 cores, and other tenants from none to four, changing by the minute.

## The replay stood before every client

A start parks each record of its log until the store has given the object. It asked for all 300,000 objects at once, and the worker took in all that had come in one iteration.
Those iterations lasted seconds, while the node answered pings and so got its shoppers back.

Now 256 are read at a time, a shard after another, and an object that somebody waits for goes first.

Shoppers then still came back too soon. Each first read asked four peers, and the client's share of lists swung up and down, so that busy lists were used from two regions and took the slow path.
A ping's answer now says that the node is in its first catch-up, and the Rust client waits for that to end.

| West returns after 30 s, on one machine | Before | With the window | And the client waits |
|---|---|---|---|
| Worst second's p99 of edits, ms | 3,408 | 352 | the generator was starved |
| The same of claims | 3,850 | 590 | |
| Lists fetched for reads in the busiest seconds, a second | not seen, since metrics timed out | 1,830 | 570 |

On five machines, a node that had lost power for 30 s served after 2.7 s, had caught up 12 s later, and had all its shoppers after another 12.

## Checkpoints came in storms

In calm running on five machines, nodes shed calls for a few seconds, each at its own time. Each time, that node was writing 41,000 to 52,000 objects a second, against a usual 10,000.
Its log had passed a quarter of the free room, which made every shard checkpoint at once. The logs were on volumes of 8 GB, as in [the run at full size](whole-peak.md#the-second-run-at-full-size),
where one group began to shed in the fifth minute.

| | Objects a second in such a round | Worst of the sampled seconds' claim p99 in that region, ms |
|---|---|---|
| All at once | 41,000 to 52,000 | 1,024 to 3,097 |
| At most one in 64 µs for each worker | 32,000 to 57,000 | 340 to 786 |
| **In half the time over which the objects changed** | 19,000 to 26,000, at full size | Not comparable. One round still [tipped a starved node over](whole-peak.md#the-third-run-at-full-size) |

## A read walked the removed items

While a region is away nothing is collected, and a busy list's view was written by walking all its piles. Some minutes into an absence that took 9 to 10% of a node's CPU, against 4% before.
A large list now keeps its view at hand. On one machine, writing views then took under 1.3%.

Naming the edits that the absent region lacks still takes 7 to 12% then, and opening those longer tokens about 2% more. That is open.

## Retirements took as much as claims

After two rolling restarts an operation took 61 µs, against 52 before. Most lists in use then had over three ended origins, and each shard retired 16 a second.
At full size that is 16,000 a second. Each edit of such a list also searched a tree of a thousand keys, and its version vectors had moved to the heap, where nothing prefetched them.

A worker's shards now share 128 retirements a second, a slot remembers that it is listed, and the vectors are prefetched. They were not timed apart.
Three clusters ran side by side on the same cores, at scale 0.025:

| µs an operation, in steps of 15 s after the restarts | | | | | | |
|---|---|---|---|---|---|---|
| Before | 65.6 | 67.1 | 62.8 | 63.4 | 63.7 | 64.5 |
| **After** | 59.8 | 58.7 | 59.4 | 61.8 | 62.8 | 63.1 |
| Also four origins inline, in place of two (not committed) | 59.4 | 59.7 | 59.5 | 62.6 | 62.9 | 64.0 |

So the peak is 10% lower, and the lasting gain is 2%.

## One region took all of a failed one's shoppers

With west down, central took up to 203,000 calls a second in place of 102,000, and shed some while north had room. The Rust client now shares such lists between two regions that are about as near.
In the only run on five machines, other tenants took a quarter of both, and both shed. So the gain is not shown there.

## A wrong guess: clients before the catch-up

A node that sheds clients gave a quarter of its time to a peer's catch-up. So "Give a catch-up only the least slice while clients wait" cut that to a twentieth.
After a cut of 150 s on five starved machines, north then copied 250 to 4,700 lists a second, and had not caught up in three minutes. All five shed calls throughout,
since being behind makes every claim fetch and every read name more edits. The commit "Give a catch-up its share again, …" took it back. On one machine at scale 0.08, one worker then copied 9,000 a second, and was level in 20 s.

## Trials for less CPU

Two clusters ran side by side on the same cores, from one binary, at scale 0.04. Two that were alike differed by at most 1.3%. The cells are four steps of 15 s.

| µs an operation | Without | With | |
|---|---|---|---|
| `mi_malloc` in place of its aligned form | 44.0, 39.2, 38.7, 38.8 | 43.1, 38.4, 37.6, 39.6 | −1% |
| That, behind a stack of freed blocks for each thread and size | 48.2, 47.2, 47.7, 47.6 | 47.3, 46.4, 46.3, 46.3 | −2% |
| Huge pages | 40.6, 38.9, 41.3, 37.0 | 38.6, 38.4, 38.2, 40.0 | −2% |
| A beat of 4 ms | 50.0, 48.4, 48.2, 49.5 | 45.8, 42.9, 43.1, 44.2 | −10% |
| A beat of 8 ms | 42.9, 40.2, 42.2, 43.4 | 38.3, 32.3, 35.4, 34.6 | −17% |

The first two need unsafe code, for too little. A longer beat adds to every hop of a claim, so it would have to come only under pressure. But on five machines, where batches are larger,
4 ms gave 0 to 4%. Door threads that were sized by CPU time changed nothing there: two were in use either way. The commit "Try a cache before the allocator, …" has the table's trials, and the next removes them.
