# An import gave back what the restored cluster had taken

Found by a model reading the import.

**How it showed.** The old cluster served on beside the restored one, and both took from a counter. The import left 994 where 894 was right, and exited with 0.

**Cause.** The cluster's steps passed for a start of the folder's if their last id lay within the folder's intervals of ids. Those intervals are filled in.

**Fix.** They pass only if the folder has an outcome with that position and stamp, or if the object has taken no step since its restore. A restore notes the position in `lineage_position`, which no build reads in the first lineage. A cluster that an earlier build restored has no such note, so its objects are in doubt more often.

**Test.** `imports-04`, and `steps_pass_for_shared_only_by_the_folders_record_or_by_the_restore`.
