# What an absence makes dearer, and where leaders go

A model cut a region off for ten minutes at 70% load, with a core for each node. After the heal the healthy regions shed 86,844 calls. Three of the causes that it found are the subject here:

- Leaders looked at about 60,000 untidy lists every two seconds, more than the cache held, though none could be collected for another minute. They had up to 7,800 cache misses a second, and followers 1,000 to 2,000.
- Shedding moved the leaders: from central to south, which shed too, then to east, the worst place, and to north, which was still merging.
- With two regions silent, one node led all the shards.

The runs below are of `slice.toml` at scale 0.014, with north cut off for 100 s, in the `quick` profile on four cores of a busy machine. There is one of each.

## The sweep

A sweep began whenever the cut's index moved, which is every second, and whenever another list became untidy. So it never stopped, even in an absence, when there is no cut at all.

| Option | |
|---|---|
| Sweep every 30 s | A third of the misses in that model's trial. But garbage stays up to 30 s longer at all times |
| Look again once the present edits have aged | A list whose oldest rows are nearly of age would wait a minute |
| Keep each list's oldest dots beside its key | Exact, but a version vector for each of up to 1,024 lists a shard, and a second copy of the rule for what is ripe |
| **Note that a look was in vain, and skip the list until further edits age, the cut begins to hold, or the list takes an entry** | Chosen. Nothing that is due by its edits or entries is collected later than before |

A list whose last entry has not yet passed all replicas is not skipped, since its fold waits only for that.

| Looks a second, at the majority's leaders | Before | After |
|---|---|---|
| At the end of the cut | 610 | 32 |
| 15 to 45 s after the heal | 770 | 170 |

The cache held all those lists in these runs, so misses and CPU did not change. What it saves beside a full cache was not measured.

## Leaders in a merge

A node that has been without a majority, or paused for 2 s, now adds 2,000 ms to its cost of leading for as long as a sixteenth of its shards are catching up. While a peer says so, no node's overload counts.
That rides on the cost that heartbeats carry anyway, so it needs no new format.

Two simpler rules were wrong. To penalise every node that catches up would hit all five, since the others copy the absent one's edits, and the first to finish would get all the shards.
To ignore the overload of any node that catches up would leave a slow node its shards for ever.

The first version gave one node all the shards at a cluster's start in three runs of three, where that had happened in one of four. All nodes are then returning. So the penalty ends if half of a node's peers have it too. One start in three was then so.
The shards of a new cluster are thus often led from one or two nodes, with or without this rule, until they are handed on over a minute or two.

The rule is tested on the mesh alone (`crates/mesh/tests/network/leading.rs`). No run here was overloaded, so what it saves in failed calls was not measured.

## Spreading a failed region's leaders: rejected

While a seat is away, this let every seat lead that is within 30 ms of the best, which is all four.

| At the end of the cut | West | Central | South | East |
|---|---|---|---|---|
| The best two lead: shards | 0 | 6 | 9 | 0 |
| CPU, % of a core | 52 | 50 | 47 | 42 |
| All four lead: shards | 4 | 5 | 4 | 2 |
| CPU | 57 | 55 | 49 | 46 |

The second run was slower at every node, east included, so only the shape counts, and that is the same. West has the most clients and is the busiest node without leading anything, so giving it shards cannot help.
And a claim's worst commit takes 172 ms from west or east, against 157. At this scale half of the CPU is fixed cost, so a run at the peak's load for each worker could judge otherwise.
A rule that helps would have to go by the nodes' measured idle time.
