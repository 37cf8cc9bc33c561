# Checking every answer of a benchmark

**The problem.** The peak is 1.2 million calls a second on 40 million lists, sent from several machines. Every answer
is to be checked, and a false alarm is as bad as a miss. Under Zipf 0.6 the busiest list has about 700 sessions at once.

**The options.**

| Option | Why not, or what it costs |
|---|---|
| Record everything for `trellis check` | 14.7 MB for a 2% sample of a 10 s run at scale 0.002, load included. Kept for samples. |
| Exact only where a list has one session | Leaves out just the busy lists, where mistakes are likeliest. Not built. |
| All sessions on a list share one token | Exact, but one lost edit would then fail every session on the list, which changes the figures under faults. Not built. |
| **One owner and one call at a time for each item** | Concurrent edits of one item are left to `trellis check`. |

**The choice** is the last (`crates/bench/src/ledger`). It needs no message between generators and, while no shard moves, no
assumption about time. Rival claims, the one case that needs two parties, are drawn by both from the seed.

The generator was tried against a throwaway in-memory server, so these figures say nothing of the store. At a quarter of
the peak's rates on 750,000 lists, 99.7% of items were checked exactly, and six threads sent 305,000 calls a second with
the busiest at 47% of a core. A server that dropped one edit in a thousand was caught 78 times in one short run.

**What failed.**

- Waking for every call and answer took 66% of a core at 24,000 calls a second. Turns of half a millisecond took 38%,
  and raised the median wait from 0.3 to 1.1 ms.
- With transparent huge pages, the first touch of each took 5.6 ms on our virtual machine. Calls left up to 57 ms late
  at p99 in the second of a failover, against 3 to 7 ms without. The binary now asks its allocator not to use them.

## Three things that the ledger had wrong

The runs below were on one busy machine. [Their report](reports/ledger.json) has each scenario and command.

**An item is not always the sum of its edits.** A full-size run ended with "shows as 12, not 9": a change of -3 was
missing. Either the store had lost it, or a restarted replica had found the item below zero and cleared it, as designed.
To tell, we sent many changes from short sessions through pauses, restarts and cuts. A throwaway build printed every edit
with its tokens, which say what its replica had seen, and a script replayed the rule from those.

| Edits | Objections | Replayed to the exact quantity | Below the sum | `trellis check` |
|---|---|---|---|---|
| 288,207 | 104 | 104 | 0 | clean |
| 288,619 | 249 | 249 | 0 | clean |

The first script missed one, because it forgot that a replica that is behind its session clears nothing. The edits of the
full-size run were not recorded, so that case is only known to have the same shape.

Until `a9cf225`, when [changes had come to add up](edit-names.md) and exact sums were demanded again, the rule was as follows.
The ledger allows an item to end higher, by the decreases that could have been cleared. Both
scenarios are then clean. It never allows less. That is stricter than the store: two replicas that each clear the same
decrease, with different increases, leave less than the sum, and a story in the simulator shows it. But to allow that
would hide a lost increase. `trellis check` allows both, and so is the looser here.

**A region is not a replica, and neither is a node.** A client renews its map every ten seconds. Until then the node that
has handed a shard over passes its calls on, to the heir or to another region, and no answer says so.

| Option | Why not, or what it costs |
|---|---|
| Go by the node that answered | It may have passed the edit to one replica and the read to another. Not built. |
| Trust no node once a shard has moved, as `trellis check` does | Gives up most reads of such a run. Not built. |
| Name the replica in each answer | Exact and simplest, but a change to the API. Not built. |
| **Follow the map, and doubt only the two nodes of a handover, on that shard** | Assumes that a handover is noticed in 3 s and that an heir settles in 5. If not, the alarm is false; nothing is missed by it. |

With nodes cut off while shards moved, objections fell from 7,551 to none. The share of items checked exactly fell too,
from 80% to 36%, in a run that is nearly all handovers. Two milder scenarios had no objection before or after.
To win some back, what an ordered operation saw is now demanded of every list that shows its position.

**A lost node excused its whole region.** Now only the edits that it took in its last five seconds are excused, only from
other sessions' ordered operations, and only until the final check. A node that was cut off for 3 s before its loss gives no
objection. One cut off for 10 s, which strands older edits, gives 560, where the old ledger gave none.
