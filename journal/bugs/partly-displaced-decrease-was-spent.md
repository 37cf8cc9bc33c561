# A second checkout during a heal loses a part of a decrease

Status: fixed in format 6, whose checkout [keeps the exhausted group](../sums-and-checkouts-in-a-flow.md). Format 4 loses the whole rest at the first checkout. Found by a new search, which followed a lead: 35 of 900 histories had differed from a twin with no checkout.

**How it showed.** Sessions added behind cuts and decreased at the majority, each by no more than it had added. Their adds came one by one, with checkouts between. In 72 of 10,000 histories the receipts and the rest came to too much.

**Cause.** A decrease was [displaced](displaced-decrease-took-nothing.md) only if the receipt would have had enough for all of it. One that had lost a part to others got nothing of their sight.
Once its own adds had come it waited no more, so the next checkout spent it, though the others' adds were still to come.

**Attempts.**

| Way | Result |
|---|---|
| Call it displaced if others took any of its share | None of 50,000 histories failed. But a model that tested the fix had a decrease that was displaced by 1 take 30 from an add which it never saw (`retest-30`). That needs only one checkout, so this was undone |
| The same, but it borrows only once its rest is no more than others have cost it | 121 of 30,000 still failed: the others' add can come first, and be bought |
| Two rows, one for what it is owed and one for the rest | Not built. It should be exact. A row's part is one byte, with room for only one carried row for each part of a batch |

**Test.** `changes_add_up_though_their_adds_come_over_many_rounds`. The earlier search ended its cut all at once.

**What the lead leaves.** Its 900 histories were not kept, so they were not run again. A twin may rightly differ where a decrease is larger than what it saw: there it may take a concurrent add, and here it dies with the checkout.
