# Why a claim's bytes varied

2027-01-05

**The problem.** The tombstones scenario allows a claim 4,096 bytes to any one region. On dbe0fd2 it measured 2,663 to 4,552, and once
8,504 on a later commit, so its test failed now and then. All figures here are from its scaled run in `cli/tests/scenarios.rs`, on one busy machine.

A log of each message's kind and size showed two causes, and reading the code a third.

1. *One claim made every replica of a quiet shard send a page of summaries*, 2 KB each, and most of them chose the same peer.
   Now a page must be paid for by changes, one for four summaries, or else by time. Three runs gave 560 to 2,422.
2. *A node that had just started compared all its shards*, while the bytes were being counted. That is no claim's cost, and the
   network's totals cannot tell it apart. For a while the scenario ran with `scrub_mib = 0`: see below.
3. *A churn may leave up to 48 edits unagreed*, and the next claim carries them twice, in its offer and in Raft's entry. A list with much
   garbage is now settled at a third of that. [The peak's cost](cpu-of-forgetting.md) later narrowed this.

With all three, six runs gave 985 to 2,066.

**A wrong guess:** that the first cause was the only one.

## Switching the comparing off was wrong

It changed the workload so that the test would pass. With the default scrub again, the same log showed that the 2 s in which
four first claims are counted also carry up to 24 KB of summaries, and so do the idle seconds that are taken off them.
A claim came out at up to 2,484 bytes, and to some regions at less than nothing. So the comparing could also hide a claim's bytes.

| Option | |
|---|---|
| Send one digest for a page, and its summaries only if that differs | Not built. Most pages drew a testimony, so most digests would have differed. Stores under load always do. |
| Leave out the bulk lane | A claim that fetched a whole list would pass. |
| Take the median of single claims | A cost that only some lists have would pass. |
| **Have each node count the bytes of comparing, and take just those off** | Kept, with the same limit. Their frames' headers still count against the claim. |
