# An import took away the cluster's own copy of an edit that a claim had won

The new search in `import_heal.rs` found it, in one seed of 320,000.

**How it showed.** A device sent `set eggs 6` and a claim to the old cluster, and both again to the restored one. The import left no eggs. If the two claims were alike, it named nothing.

**Cause.** A row that the folder's claim has won comes as taken, so that its repeat is recognised. The removal that takes it takes every copy of that id, and so the cluster's.

**Fix.** Such a row does not come if its twin is live. The twin already recognises a repeat.

**Test.** `a_claim_that_has_won_a_repeat_of_the_clusters_edit_leaves_that_edit`.

**Cost.** None.
