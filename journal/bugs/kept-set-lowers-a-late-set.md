# A set that a checkout has kept lowers a set of the next round

**How it showed.** `trellis check` reported "nothing shows that no one sent" for one item, in [a run of `faults`](../checking-the-fast-paths.md). One session set it to 2,277,346, and another
decreased it by more than that. A checkout followed, and its receipt rightly lacked the item. A third session had set it to 14,005,462 behind a cut, and had seen neither edit.
That `set` arrived in the next round, and the item showed 11,728,116: the difference. No kill or disk is needed.

**Cause.** The decrease's token had edits of another item, which the checkout lacked. A dot does not say which item it is of, so the decrease *waits*, and the checkout
[keeps its exhausted group](../sums-and-checkouts-in-a-flow.md#checkout-and-erase), the first `set` too. A kept add and its decrease cancel out whatever comes later. But sets are layers: the kept one is still
the lowest layer of any later rival, and the decrease takes that layer. If the other item's edit reaches the checkout, the group is spent, and the late `set` shows in full.

**Which is right.** The lower quantity is what the item would show with no checkout at all, and [the API](../../docs/api.md#decreases) says that receipts and list add up to that.
But it also says that after a checkout a decrease takes only from adds that it saw and the checkout lacked. And an edit of tea should not decide the milk. So the checker was left as it is, and can report this in any run with auditors.

**Open, and no fix was tried.** Kept sets could be layers of their own, apart from sets that no kept decrease has seen. That changes the count in `flow/taking.rs`, the long tally, sums, and the oracle in `world.rs`.
It changes what a claim sees, so once format 6 is released it needs a new format.

**Test.** `known_issue_a_set_that_a_checkout_has_kept_lowers_a_set_of_the_next_round`.
