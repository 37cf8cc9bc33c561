# A second checkout during a heal lost a part of a decrease

Status: fixed. No release had it. Found by a new search, which followed a lead: 35 of 900 histories had differed from a twin with no checkout.

**How it showed.** Sessions added behind cuts and decreased at the majority, each by no more than it had added. Their adds came one by one, with checkouts between. In 72 of 10,000 histories the receipts and the rest came to too much.

**Cause.** A decrease was [displaced](bug-displaced-decrease-took-nothing.md) only if the receipt would have had enough for all of it. One that had lost a part to others got nothing of their sight.
Once its own adds had come it waited no more, so the next checkout spent it, though the others' adds were still to come.

**Fix.** A decrease is displaced whenever other waiting ones have left it less than it would have found.

**Test.** `changes_add_up_though_their_adds_come_over_many_rounds`. None of 50,000 histories fails. The earlier search ended its cut all at once.

**What the lead leaves.** Its 900 histories were not kept, so they were not run again. A twin may rightly differ where a decrease is larger than what it saw: there it may take a concurrent add, and here it dies with the checkout.

**Cost.** None that is known.
