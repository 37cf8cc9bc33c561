# A set that a checkout has kept lowers a set of the next round

**How it showed.** `trellis check` reported "nothing shows that no one sent" for one item, in [a run of `faults`](../checking-the-fast-paths.md). One session set it to 2,277,346, and another
decreased it by more than that. A checkout followed, and its receipt rightly lacked the item. A third session had set it to 14,005,462 behind a cut, and had seen neither edit.
That `set` arrived in the next round, and the item showed 11,728,116: the difference. No kill or disk is needed.

**Cause.** The decrease's token had edits of another item, which the checkout lacked. A dot does not say which item it is of, so the decrease *waits*, and the checkout
[keeps its exhausted group](../sums-and-checkouts-in-a-flow.md#checkout-and-erase), the first `set` too. A kept add and its decrease cancel out whatever comes later. But sets are layers: the kept one is still
the lowest layer of any later rival, and the decrease takes that layer. If the other item's edit reaches the checkout, the group is spent, and the late `set` shows in full.

**Which is right.** The lower quantity is what the item would show with no checkout at all, and [the API](../../docs/api.md#decreases) said that receipts and list add up to that.
But that never held for concurrent sets: if a receipt has one, the other shows in full in the next round. The API now says so. It also says that after a checkout a decrease takes only from adds that it saw and the checkout lacked.
And an edit of tea should not decide the milk. So the checker was left as it is.

**Fix, in format 6.** The kept sets are a stack of layers of their own, and the sets of the new round another. A kept decrease that saw a late set takes from that only what the kept rows do not cover.
A sum keeps a rival for each stack, and tells them apart by their places.

| Rule | Result |
|---|---|
| A late set joins the kept stack if a kept decrease saw it | Not built. That set and a rival which no decrease saw would add up |
| One stack, in which a kept set gives only the layers above the largest new set | Not built. A late set then moves a kept decrease onto other adds, which a sum has forgotten. And the exhausted group could show something after the next checkout |
| Two stacks, always | Built first. But a `set 5` that has seen the kept decrease, and not the kept `set 3`, would show 8 |
| **Two stacks, while a kept decrease stands that saw a kept set** | That shows 5. A sum keeps a set of the past stack, if need be of nothing, in place of those decreases |

**Tests.** `a_set_that_a_checkout_has_kept_is_no_rival_of_a_set_of_the_next_round`, and the three after it in `carried.rs`. Both oracles, `matching.rs` and `promises.rs`, now have two stacks too.
With only the first changed, seed 7271 of `an_awaited_edit_that_is_repeated_under_a_newer_token` failed: it showed 5, where the second still demanded the lowered 3.
The twin of `sums.rs` agreed in 150,000 more histories, and seeds 0 to 3999 pass.

**What it left.** Two corners still gave wrong answers, and a long item was counted from nothing at each edit. [A later fix](kept-rows-came-back.md) has a stack for each round, and kept sets never become rivals again.
