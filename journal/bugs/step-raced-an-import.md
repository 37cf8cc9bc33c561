# A reset that met an import took the same amount twice

A model testing the operator's tools found it.

**How it showed.** A counter had 1,000 in a backup, and the old folder had reset it. While the import of that folder was spreading, a client reset the restored counter in another region. It ended at -1,000, and the import exited with 0.

**Cause.** An import compares the folder with one replica, and brings the folder's reset as an edit of -1,000. Nothing ordered that comparison with the cluster's own steps. A list's checkout or claim could likewise take what the folder had bought.

**Fix.** A merge that brings the effect of steps is now agreed by a barrier before the import reports it (`host/import.rs`). Every later step sees it. If one ran between the comparison and the barrier, the object is named, and the import exits with 3.
Steps that did see the merge can be named too, since the position does not tell them apart.

That does not prevent the second taking. To do so, the comparison itself would have to be an entry that every replica makes in the same way. That was not tried.

**Test.** `rescues-05`. No earlier test used a cluster during an import.

**Cost.** One more round trip to a majority for each object on which the folder has steps of its own, 128 at a time in each shard.
