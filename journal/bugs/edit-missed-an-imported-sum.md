# An edit under a token from before an import took nothing

Found by a model testing restores and imports.

**How it showed.** A backup had 1,000 of milk, which the old folder had since summed with 600 more adds. A shopper read the 1,000 in the restored cluster, and the folder was imported. Her `only_seen` removal was then acknowledged, and left 1,600.

**Cause.** The import removes the live rows that the sum holds, and puts the amount in a stand-in under a dot of its own. Her token covered only the removed rows. An ordinary sum has a seal that refuses such an edit, and a stand-in had none.

**Fix.** A `remove`, `set` or decrease that has seen some edits, but not a standing stand-in of its item, gets `token_too_old`, or `stale_token` (`misses_a_stand_in` in `import/stand_ins.rs`).

**Left.** An edit that a node takes before the import has reached it was not refused, until [such a sum was](../imports-refuse.md). Every node must answer for an import, so that is usually one link's delay.

| Not built | Why |
|---|---|
| Keep the live rows, and import only the rest of the sum | The folder does not say whether it summed those rows or removed them. In the second case, her removal would take 1,000 of adds that she never saw |
| Seal the item first, and import once every replica has the seal | It is how a collection sums, and would close the gap. But a seal is made by an entry, and an import is none |

**Tests.** `an_edit_that_saw_only_a_part_of_an_imported_sum_is_refused`, `rescues-04` and `retest-33`. A model testing the fix found the last, in which the edit has no token and only names an add. The search over imports sends no edit under an older token.

**Cost.** Such an edit is also refused if the sum shares nothing with what it saw, as it is beside a sum from behind a cut.
