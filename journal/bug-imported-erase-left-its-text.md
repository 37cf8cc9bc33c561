# An imported erase left its text on the disk without a word

Found by a model testing the operator's tools.

**How it showed.** A list with no ordered operation in the backup was erased later. The import hid its note and exited with 0, and the text stayed in the store.

**Cause.** A list was named for erasing again only if it had taken a step.

**Fix.** It is also named by the run that takes anything from it.

**Test.** `steward-08`.
