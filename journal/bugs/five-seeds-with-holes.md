# Wrong answers after holes in logs and an accepted loss

Five of [fifty thousand seeds](../fifty-thousand-seeds.md) gave wrong answers. Tracing them, and two that only stalled, showed more.
Each fix has a story in `crates/sim/tests/bugs` or a test in `lattice/src/list/restore.rs`, unless it says otherwise.

## A claim in doubt (8324723, 8344529)

A claim behind a lost turn, with no outcome left, held those of its items that were free, and dropped the deadlines of all.
That gave no item a second winner, but it was right in no history.

| If another shopper holds one of its items | If it had lost | If the lost turn had freed that item, and it had won |
|---|---|---|
| Hold the rest, for good | Wrong, and another's timed claim never ends | Wrong, but no second winner |
| Hold all | Takes an item from a shopper whose outcome is on record | Right |
| Bar the items to everyone | Wrong, and needs a new state in the API | Wrong |
| **Hold none, and leave the holder's deadline** | Right | It is lost with that turn, and its items can be won again |

The last is the only one that is right where most such claims are, and its price is one that `accept-loss` names.
A holder whose time was up, or who is the same shopper, does not count, so the claim then holds all, for its own time.
A later outcome confirms or refutes it as a whole. With only this change, both seeds are the same until the acceptance, and end clean.

Two more bugs were in the same file:

- A rival's recorded `lost` made the holder's timed claim last for ever.
- A restored checkout dropped the claims and kept their deadlines. By reading, no replica could have decoded that row.

## Damaged peers verified a read (8301525)

The simulator's hole took the end of one log, and that passed for a torn write, since it ran without the `tail` file. So this disk was old without a sign, beside four with holes.
It was level with them, and so showed the list as verified, though each had told it of a later commit.
Its reads are now `unverified` until it has applied that commit, and a damaged peer's copy verifies nothing. To answer `behind` there failed the checker, since that disk may be sound.

## Lists that no progress counted (8343962)

Four replicas lost their bases, and repaired a list from the fifth, which was then emptied. Raft began again at index 0, so the empty disk was level with all, and showed the list as empty for good.

- Making every refill list a peer's whole shard would mend the empty disk, but not an old one.
- **Chosen:** before a replica without a base counts as filled, it touches each row that has more than its progress counts (`repair/uncounted.rs`). That costs one scan of the shard.

## An outcome that only one store had (8321788)

One store had the turn, and its outcome had rotted. The others had the entry, but its confirmation was behind their holes, so the new leader fetched the turn.
That store could not send it without the outcome, and the operator gave the outcome up.

- **Confirmations are now salvaged.** That changes the seed from its first restart on, so only the story shows the cure.
- Asking the peers for them did nothing: the one store had none left for a turn in its checkpoint.
- If the confirmation is in every hole, the outcome is still given up, though the entry is whole.

The story showed worse: **an id whose outcome was given up ran again**, so the winner of a checkout was told `lost`. It now gets `id_expired`.
An id that is dated after the acceptance is not covered. To allow a minute for that would refuse new claims on busy lists for as long.

## A new lineage forked from its followers (8308077, 8402837)

The followers kept silent to the leader's repair for ten seconds, since their *first* undecided entry was not the one that held them up. No story shows that fix. A first form of it cured only the first seed, and neither was replayed on the last.
Behind it was a fork. The lineage had taken an entry as withdrawn, and the stranded withdrawal was not proposed again. So `Open` ran the claim at each follower that had yet to fetch the lineage.
Each undecided entry of an older lineage now gets a placeholder.

## A removal that overlooked hidden edits

The audit once saw a damaged node take a numbered removal without a token, of an item that it had just added to. Its record is gone, and stories gave two ways.

- The row had rotted. Such a removal now waits up to 0.9 s for the repair, as one without an id does.
- The add waited behind a hole in the log. Its item can be read, so the removal gets `stale_token`, with a token that has seen the add.

Behind a cut, edits that the disk has lost make no token stale, as at an empty disk. To refuse every removal there would need a token with all the shard's origins.

## Two more models

`earlier` and `stranded` restate the rules for [counting a region as heard](emptied-region-counted-as-heard.md) and for [running a claim afresh](tentative-entries-beside-lost-ones.md).
The second rule held. Restating the first showed three gaps, each now a planted mistake. In each, a claim missed an edit without naming its region.

- The heir rejoined while the last tenant was sound but had not handed over, and that one was then destroyed.
- The last tenant's disk was emptied, and it came back only after its seat had passed on.
- The heir compared with its peers before the last tenant had sent the edit to one of them.

## Not mended

8335633 and 8308806 stall on routes, not on disks. In the first, two nodes get about 15% of each other's frames for over ten seconds, as by two lossy links, beside a clean way.
In the second, one node's urgent frames do not arrive for four seconds after its direct link has healed. By reading, `mesh/src/route.rs` ranks a way that failed in the last 30 s below any bad one that did not. That was not confirmed.

8426046 on `886d084e` ends as the fork above does, and was not replayed with its fix.

In 8335693 a counter's unanswered `take` lies behind a lost turn, and may have been committed. Its id gets `id_expired`, which is [the limit](../../docs/faults.md#what-no-store-can-tell). The simulator has no allowance for that.
With `--from 9500000 --with log-holes,early-acceptance`, 2 of 900 seeds ended so after these fixes, and none on `125bd2e8`. That is too few to tell whether it has become more frequent.
