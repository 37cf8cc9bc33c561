# An imported sum added two concurrent sets

Found by the simulator, in seed 241, once its check of imports also ran after harm to disks.

**How it showed.** After an import that reported no doubt, an item was higher than in the folder by the amount of one `set`.

**Cause.** The larger of two concurrent sets had been summed, and the smaller had not. A sum is imported as one add, so the smaller set was then the largest, and counted too.

**Fix.** A sum that holds a set is not brought beside another standing set. The import says that it cannot tell.

**Test.** `a_set_in_a_sum_is_not_added_to_a_concurrent_set`. The search of imports draws no concurrent sets.

**Cost.** The operator must settle such an item by hand. Bringing the sum as a set and an add would be exact, and was not tried.
