# After `accept-loss`, a claim that had lost was named as the holder

Written down as a limit, and [refuted](../limits-tried-again.md) by a model that reviewed the limits.

**How it showed.** Bobby won the milk, and Annie lost to him. Holes took his entry and her outcome. After the word, Eve was told that she had lost to Annie.

**Cause.** The logs are the same if Bobby had claimed eggs and Annie had won. The item must be blocked in both, and the list had no way to block one without a name.

**Fix.** In format 5 such an item is held by the empty name, which no shopper can have. Anybody may release it, since its true holder's name may be lost. A later stored outcome still names the holder.
An item that was held before the lost turn stays with that holder: its release is among what the operator gave up.

| Option | |
|---|---|
| Refuse the item's claims with `behind` | A read would still have to show it as held or as free, and a library would retry for ever |
| A name such as `?` | A shopper may have it, and old and new builds would then release differently |
| **The empty name** | Chosen. It needs no new field, and every encoding has room for it |

**Tests.** `disks-20`, `a_claim_that_had_lost_is_not_named_as_the_holder`, and the search of all five-step histories in `restore.rs`, which now forbids a guessed name.
Five stories demanded the claimant's name where the twin history has another, and now demand none. The simulator tells the checker that the empty name may have sent each claim in doubt.

**Cost.** A shopper who did win no longer shows as the holder, and a stranger's release frees her item.
