# Two imports missed a repeat that both folders had collected

Found by a model testing restores and imports, in 1 list of 500 of a random search.

**How it showed.** A phone's add was bought. After a restore it was sent again, and stood. After a second restore both old folders were imported, in either order. Each import exited with 0, and the milk was back.

**Cause.** A collected row has no time by which to look up its id, so the two sides' memories are compared instead. That was skipped unless the live list had collected edits of its own, though an earlier import had bequeathed it some. And a row that had itself been imported was never held against the result.

**Fix.** The memories are also compared if the list has imported from a third history, and imported rows are judged like collected ones (`import/mod.rs`). An edit with a writer then counts once. With only its caller's id, the list is `NOT IMPORTED`.

**Left.** An id that a node made is remembered only by its time, and its repeat was still missed, until [that became a doubt](../imports-refuse.md). By reading, that holds between a cluster and one folder too, and for two folders' ids of format 4.
Doubting every list in which both sides have such ids was built. It did not help, since the side with the repeat remembers that like a caller's id. Only doubting every caller's id that is older than the other side's last node-made one would, and that is nearly every list.

**Tests.** `a_removed_edit_does_not_return_from_a_second_folder_that_has_collected_its_repeat`, and `rescues-02`.

**Cost.** One more comparison for each list in a second folder's import.
