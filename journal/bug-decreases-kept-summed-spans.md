# Decreases kept the spans of adds that were summed

Status: fixed. No release had it. Found by the scenario `tombstones`.

**How it showed.** An item that 32 sessions kept changing stored about 25 KB, where 16 are allowed.

**Cause.** A decrease of a session that never reads names each of that session's increases by a span. It kept those after the increases were summed.

**Fix.** The collection that sums them drops their spans. The decrease names the sum, as it did before.

**Test.** `an_item_that_many_sessions_keep_changing_stores_under_16_kib`, and the scenario with its first limit.
