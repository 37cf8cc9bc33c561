# Sums and checkouts, when decreases are a flow

Under [the flow](decreases-as-a-flow.md), a quantity depends on which decrease saw which add. A checkout and a sum both drop rows,
and must not change what the item will show when more edits come.

## Checkout and erase

The replay gave each waiting decrease a remainder, and [lent sight](bugs/displaced-decrease-took-nothing.md) to those that others had displaced.
A part of a decrease [could still be lost](bugs/partly-displaced-decrease-was-spent.md), in 72 of 10,000 histories.

A late add can only help the *exhausted group*: the decreases that fall short, the adds that they saw, the decreases that took those, and so on.
That group is unique, and shows nothing. If one of its decreases waits, the checkout leaves its rows as they are, with one note. All other rows are spent.
No history of that search fails now, and there are no remainders or loans.

- **Keeping less was weighed.** Rows that are exhausted even without the waiting decreases could go. But sets are layers, and a kept set offers those below it again.
- **Kept sets are no rivals of the next round's.** At first [they were](bugs/kept-set-lowers-a-late-set.md).
- **Kept rows never show.** At first [a late removal could free them](bugs/kept-rows-came-back.md).
- **A seal is kept with the group.** Otherwise a removal could take a part of what a sum relies on.
- **After an erase the group rests among the masks.** A late copy of one of its edits has the item's name, so it is noted and put to rest too.
- **A group whose add never comes stays until the next checkout or erase.** It has no text, and does not make the store purge its files again.

## The sum

**First try: keep the graph.** Take out each sealed decrease with its share, and join the adds that no remaining decrease tells apart.
Where 32 sessions never read, their decreases told all adds apart, and the item stalled at 584 KB. Giving those decreases spans over the subtotals
brought that to 46 KB, where the test allows 34.

It also miscounted, at seed 2293 of `a_session_that_does_not_read`. That looked like a fault of the rule, and was not. A set stayed beside a debt
for what had been taken of it, and the debt saw the set by its dot. The batch `set 2, change -5, change +1` has one dot, so the debt took the add.

**What is built uses the seal.** Once all replicas have it, every removal takes all sealed rows at once, and every decrease has seen all sealed adds.
The quantity is the most that any set of adds exceeds the decreases which saw one of them. A set with a sealed add pays for all later decreases anyway,
so only its best value matters. A set without one involves no summed row. So the graph among the sealed rows can be forgotten:

| Sealed rows | Become |
|---|---|
| Exhausted, even without the decreases that wait | Nothing. The largest such set stays as a rival, beside a decrease that names it and falls short |
| Exhausted only with those | They stay, since a late add may free some |
| Other adds | Subtotals of what is left. One *advance* has what the remaining decreases took, and each of those gets one span over it |
| Other decreases | Nothing. One that waits, or has seen an unsealed add, stays |

The replay summed a waiting decrease, and disputed the item if its add came after all. Now that add just counts.

**A wrong guess.** A set that is repeated under its own answer covers its first copy's dot, and spares that only by its id. It took the sum's rows
at the same dot, in 31 of 100,000 histories of `sums.rs`. No such edit is sealed now until a collection has cleared its binding.
Nothing in the replay's sum guards against the same, and format 5 cannot change. It takes such a repeat, and a sum within a minute of it or while it waits.

## What is sealed

`token_too_old` is promised only for a token that lacks 256 edits.

| Option | Result |
|---|---|
| The replay's: spare each origin's last edits, in a room that they share | [Refused a token that lacked ten adds](bugs/token-too-old-after-one-edit.md), after 16 restarts |
| Spare each origin's last 256, and seal whatever a sealed decrease saw | 34 KB where five regions change one item, and 30 are allowed. It also seals an add behind a cut that only one session had seen |
| **Seal an edit that 256 others follow** | Both tests of size pass |

An edit *follows* another if its replica had that one. Later edits of the same origin do. So does a decrease that saw it and did not await it,
with its origin's later edits. Collections used to drop what a decrease awaits once that had come. They now keep it, since it says what the replica lacked.

That is not enough where sessions never read, since their decreases see only their own origin. Five regions would each keep 256 rows, and the scenario `tombstones` allows 16 KiB.
So one add in 16 of a long item also stores its replica's version vector. With that the scenario stores 11,963 bytes for 3,000 changes, where it stored 29,561.

Two bounds remain, both for size. If over 2,048 edits would stay, fewer followers are enough, and the adds that hold back so many decreases are sealed.
And a retirement drops an origin without rows from a seal, which would let a token pass that lacks its edits. So a sum keeps a row for each of 64 retired origins,
and the seal asks for the retirement of any older ones.

## Why the searches are as strict as before

In format 5 they make the same demands of the same histories. Each now also runs in format 6, and with an upgrade at a random step.

| Demand in format 5 | In format 6 |
|---|---|
| The quantity is the oracle's replay, by places that the oracle computes as the store does | It is the oracle's matching of single units, which knows no places (`matching.rs`) |
| Beside a sum and a bad disk, it may be more than that with no doubt | No such allowance |
| It is one of the values that the sessions' orders give | It is just one value: the most that any order gives in which each decrease follows what it saw. That is found by trying orders, with no matching (`promises::most`) |
| Those orders go by each request's first token, and by the `after` of its resends | It is no more than the best of those, and no less than the worst |
| A repeat under a newer token is left out of what it must follow | Its item is checked like any other, with all that its tokens cover |
| Checkouts carry nothing, since the oracle cannot follow | They carry, and the oracle computes the exhausted group by itself |

The old demand, that some order of all edits gives the quantity, cannot hold. With `add 5, change -1, add 1 ‖ change -3` where the last saw only the 1, every
such order gives 2, and the promise gives 4. In the lower bound, a later add need not follow a decrease that has several tokens, since the repeat may take it.
A first version skipped those items, and kept only the lower bound. That was not kept.

The oracle gives up on an item after a checkout whose result it cannot know: if only an id in `after` may be awaited, after a bad disk has met a sum, or by the old rule.
The searches of format 5 have no checkout that carries at all. `anything.rs`, `sums.rs` and `carried.rs` cover these without an oracle.

Across an upgrade there are two more allowances. Once an item with older edits may have been summed or carried, it may show either rule's exact value, and its twins collect too.
And a replica that has yet to hear of format 6 may put an item back under the replay with a decrease, so its caller need not read just that much less.

Two histories of `a_sessions_edits_keep_their_order` were met in which an empty disk's edit meets a sum of format 5, and the item is miscounted with no doubt. They need no upgrade, and that rule cannot change.
One is seed 26394 across an upgrade, shrunk.

In format 6, seed 210722 of that search failed. A decrease knows an add only by a dot that an emptied disk has lost, and the item is then sealed beyond its token.
The session resends both. The decrease's new copy, which would name the add, would cut into the seal. `complete_copies` then made none and acknowledged the resend, so the add showed in full.
It took an emptied disk and over 512 standing edits. Such a resend now gets `token_too_old`.
