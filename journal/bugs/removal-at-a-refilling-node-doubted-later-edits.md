# A removal at a refilling node put its item's later edits in doubt

Found by seed 411000987 on `20a18e74`. Calls are refused, and nothing is lost or miscounted.

**How it showed.** A claim with no token got `behind` at three connected replicas. The list had had about ten edits, far too few to overflow a token.

**Cause.** A session had an edit behind a partition, and removed an item at a node whose disk had been emptied. That node lacked edits which every replica had had, so it [took them for unnamed](repeat-at-an-old-disk-escapes-a-set.md).
`as_for_an_old_disk` did that for all of the origin's edits that the token covers, and with no bound on their ids. So the removal waited for the one behind the partition too, though the token names it.
Until it came, any later edit of the item that some replica lacked passed for a second copy of an unnamed one.

**Fix.** The removal now waits only for the edits that had spread. The token's bound on those counts the whole shard's edits, so it may be a dot that this list never gets.
A replica whose shard is clear, and has merged that far, knows that, and ends the doubt (`is_of_another_object`).

**Left.** If the token also has unnamed edits of that origin behind the partition, the two doubts become one, which any later edit fits.

**Test.** `a_removal_at_a_refilling_node_leaves_its_item_readable`.
