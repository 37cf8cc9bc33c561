# A leaving node counted damaged peers as copies

Found by reading. A node erases a shard that it has left once a majority says that it has all its edits. A peer with a hole says so too, though it may lack any of them.

**Fix.** Only peers without damage count (`has_handed_over`).

**Test.** `a_copy_is_erased_only_when_a_majority_has_all_that_is_in_it`.

**Cost.** A node does not finish leaving while most replicas of one of its shards are damaged.
