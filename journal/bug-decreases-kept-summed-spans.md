# Decreases kept the spans of adds that were summed

Status: fixed in part. Found by the scenario `tombstones`.

**How it showed.** An item that 32 sessions kept changing stored about 25 KB, where 16 are allowed.

**Cause.** A decrease of a session that never reads names each of that session's increases by a span. It kept those after the increases were summed.

**Fix.** The collection that sums them drops their spans. The decrease names the sum, as it did before.

**Test.** `an_item_that_many_sessions_keep_changing_stores_under_16_kib`.

**What stays.** With four origins, 256 unsummed edits now take 13,481 bytes. But up to 512 stay, by when the last cut fell, and those take 28,419 (`known_issue_512_unsummed_changes`).
The scenario passed its first limit of 16,384 once, and would fail it now and then. Its limit is 36,864, where it was 52,480. To seal a summed item again at 288 edits would keep it under the first, at the cost of more collections.
