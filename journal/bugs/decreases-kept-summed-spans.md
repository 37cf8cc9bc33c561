# Decreases kept the spans of adds that were summed

Status: fixed. Found by the scenario `tombstones`.

**How it showed.** An item that 32 sessions kept changing stored about 25 KB, where 16 are allowed.

**Cause.** A decrease of a session that never reads names each of that session's increases by a span. It kept those after the increases were summed.

**Fix.** The collection that sums them drops their spans. The decrease names the sum, as it did before.

**Test.** `an_item_that_many_sessions_keep_changing_stores_under_16_kib`.

**The rest.** That left 13,481 bytes for 256 unsummed edits, and 28,419 for 512, so the scenario's limit was raised for a while. Most of it was the names of each session's last eight edits.
An old decrease now keeps only those of standing increases, as spans (`items/increases.rs`). And an item that has a sum is sealed again after 33 further edits, and not 256. The limit is 16,384 again.

**Cost.** An item that is edited slowly takes up to eight times as many sums.
