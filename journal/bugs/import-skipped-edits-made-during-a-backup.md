# An import skipped edits that were made during the backup

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | All imports exited with 0, and 26 to 29 of 40 adds stayed out |
| Cause | The export read the shard's version vector after the objects, so the restored shard claimed later edits |
| Fix | The export reads the vector of the very checkpoint that it scans. Format 5 stores it, and what each object has retired beyond it. An import does not believe the vector of a format 4 restore |
| Test | Case `tools-04` |
| Cost | Two new items in a backup of format 5. See [the design](../imports-in-doubt.md) |
