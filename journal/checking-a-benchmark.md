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

**The choice** is the last (`crates/bench/src/ledger`). It needs no message between generators and no assumption about
time. Rival claims, the one case that needs two parties, are drawn by both from the seed.

The generator was tried against a throwaway in-memory server, so these figures say nothing of the store. At a quarter of
the peak's rates on 750,000 lists, 99.7% of items were checked exactly, and six threads sent 305,000 calls a second with
the busiest at 47% of a core. A server that dropped one edit in a thousand was caught 78 times in one short run.

**What failed.**

- Waking for every call and answer took 66% of a core at 24,000 calls a second. Turns of half a millisecond took 38%,
  and raised the median wait from 0.3 to 1.1 ms.
- With transparent huge pages, the first touch of each took 5.6 ms on our virtual machine. Calls left up to 57 ms late
  at p99 in the second of a failover, against 3 to 7 ms without. The binary now asks its allocator not to use them.
