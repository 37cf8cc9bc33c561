# A review of the flow, by a reader who wrote none of it

It covers [decreases](decreases-as-a-flow.md), [sums and checkouts](sums-and-checkouts-in-a-flow.md), `await_after`, and the changed checks.

## The checks

In format 5 the oracle and the check of order demand what they did, over the same seeds. In format 6 the check of order demands one value, where it allowed a set.
A matching of single units and a search of orders must both give that value. No limit of size or work has changed.

Three excuses are new. Around an upgrade either rule may count a summed item. An edit at a replica that has not heard of format 6 may put its item back under the old rule.
And the oracle skips an item whose checkout had a short decrease that waits only for an id. Before, it skipped all carrying.
A separate search closed that last gap once: in 4,000 histories with awaited ids, sums, restarts, checkouts and erases, the receipts and the list added up.

Twelve mistakes were planted, and the searches caught each within its first 1,200 histories:

- in the count: a batch's later add is seen; a vector reaches one edit too far; no decrease makes room for another; a repeated add, or a repeated decrease, has only its first copy; every set is seen; the old rule is never chosen;
- in sums: no advance; no used set; a decrease may cut into a seal;
- in a checkout: nothing is kept; the exhausted group is kept though only a served decrease waits.

## What broke

**A sum took memory in the square of the edits.** Each decrease had a range for every repeated add that it covered.
With 3,000 of each, a sum took 883 MB and 4.3 s, at every replica. A lot now has the keys of all its copies, which takes 19 MB and 0.06 s.
Each decrease of one large add also looked through all the earlier ones: 0.87 s for 30,000, and now 0.26 s.

**An outbox lost the end of a long flush.** It sends all its edits under one token. Once over 512 stood on one item, a collection sealed the first,
and each later decrease got `token_too_old`. Format 5 took them, since a decrease could take what it had not seen.
On real nodes, 36 of 100 queued batches of 20 decreases failed over a slow link. A flush of 81 s was too short to show it.

| Option | |
|---|---|
| Take a decrease that has seen every sealed add | After the sum nobody can tell which adds its `after` names. And one add of another shopper defeats it |
| Libraries join their answers' tokens | Three changes, and that one add still defeats it |
| **Seal nothing while a writer's edit is young,** up to 2,048 edits | Five lines. It also helps sets and removes. A flush that breaks off for over a minute can still fail, as [the limits](../docs/limits.md#how-old-a-token-can-be) say |

With the third option the same flush had no failure.

**A resend was acknowledged without the copy that it needed,** [as a search had found](sums-and-checkouts-in-a-flow.md). It is now refused.

**A resend whose id was collected was acknowledged with no new copy.** So an earlier add that the first copy knew only by its lost dot showed in full.
The first copy's row is still there, since it waits for that dot. Only a guard from format 4, whose late copies cannot tell a batch's parts apart, held the new copy back.

| Option | |
|---|---|
| Put the item in doubt | An old row that every replica has raises none, since no replica has the dots that it lacks. A young row's doubt ends for the same reason once all peers have answered. So it would mend nothing |
| Refuse the resend | The session is told, but everybody still reads the add in full |
| **Make the new copy, from format 6 on** | No new rule for merging. A copy that crosses a collection is already a duplicate where its first stands, and is spent by the id's mark elsewhere |

That was not enough. Once the shard had passed the lost dot, as it does a hole in a log, a collection took the dot for retired and dropped the row, even one that named the add.
The resend was then refused with the add in full, or acknowledged with no effect if it crossed that collection or the add was summed.

| Option | |
|---|---|
| Refuse the add's resend once its taker is collected | Not built. An add that is resent just before that collection is left in full all the same, and a full filter refuses the session's other edits too |
| **Go on waiting for 31 days, after which no node takes the add** | Only a row with names or unnamed edits does. The list stores one day, and none while no old row waits. Each further awaited dot starts the time anew |

A dot that was really retired cannot be told from a lost one, so a row that awaits one stays as long. The searches' last collections are now a month apart, and still must leave no garbage.
An id that a node made leaves no mark, so a batch's part whose first copy is bought or summed would dispute its item. The new copy leaves that part out.

The add still shows in full if its new copy is summed before the later edit is resent. That resend gets `token_too_old`, and the libraries give up the rescue.
A resend whose needed copy does not fit into a full list gets `too_large`.
`resends.rs` has the tests. None runs this through real nodes or a library.

**The test of a thousand incarnations ran for minutes.** Its edits had ids of one millisecond, and a list with many retirements marks each id by its time and 16 bits.
With ids of different times it takes 4 s, and 3 KB beside 3 bytes for each id.

## What held, and what is left

On three real nodes behind a cut, the merge table held. So did decreases through two checkouts and an erase, an awaited id that never comes,
one that is bound anew, two edits that await each other, a repeated batch, and the bound of 4,096 awaited ids.

Thousands of *concurrent* sets of one item, each beside a decrease, still take time in their square: 0.8 s for a sum of 3,000, against 0.03 s in format 5.

The two tests of large sums first compared times with format 5's, which a busy machine can spoil. They now check only the quantity, so no test would fail if a sum became quadratic again.
