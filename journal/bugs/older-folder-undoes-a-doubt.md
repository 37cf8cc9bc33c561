# An older folder brought back what a folder in doubt had bought

A model testing the operator's tools found it. The newest folder was `NOT IMPORTED` for a list. An older one then exited with 0, and Bob won the milk that Ann had bought.

**Cause.** A doubt stored nothing, so the older folder passed for the newest. The search skipped a folder in doubt in its model too.

**Fix.** A doubt leaves a dot with the folder's turn (`items/import/marks.rs`). A copy of that turn or an earlier one merges nothing, and is named if it has rows to bring. An import of a later turn ends that, and so does one of the same turn with `--count-possible-repeats`.

A fingerprint of the copy would let the same folder pass later without the flag. But it would pass only because the cluster has changed, as by a repair by hand, and would then count twice.

**Cost.** One more origin in such an object.

**Tests.** `upkeep-03`, and `import_search.rs`.
