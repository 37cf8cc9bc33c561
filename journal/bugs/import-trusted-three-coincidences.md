# An import trusted three coincidences

Found by the search in `import_search.rs`, once it restored twice and let a folder end with a remove.

**How it showed.** Seeds 4886, 4935 and 19944 miscounted.

**Cause.** Two counters' sums with one dot and one amount passed for the same sum. An imported row passed for proof that no reset had been. A list whose checkout was collected passed for one that had bought nothing.

**Fix.** Each now needs proof: that the cluster has summed nothing of its own, that the row is not imported, and that nothing is collected. Otherwise the object is in doubt. A copy of an edit also stays out if the cluster has had the other copy (seed 493).

**Test.** `seeds_that_once_miscounted`.
