# An import brought back a part of a batch

A model testing the operator's tools found it.

**How it showed.** A batch added milk 6 with a note, and was sent again at another node. Someone set milk to 1. After the first node's folder was imported, the list had milk 7, and the import exited with 0. Milk that was on a receipt came back in the same way.

**Cause.** `is_to_come` took any live row with the same id for the twin of a row, whatever its part. The standing note passed for the twin of the add, whose own twin had been collected, so nothing spent it.

**Fix.** A twin has the same id and part. A batch comes whole, so if only other parts of it are live, this part has been dropped, and does not come.

**Test.** `imports-05`, and the search in `import_heal.rs`. The earlier searches had no batches.

**Cost.** None.
