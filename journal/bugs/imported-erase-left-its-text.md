# An imported erase left its text on the disk without a word

Found by a model testing the operator's tools.

**How it showed.** A list with no ordered operation in the backup was erased later. The import hid its note and exited with 0, and the text stayed in the store.

**Cause.** A list was named for erasing again only if it had taken a step.

**First fix.** It was also named by the run that took anything from it. A model testing that found two gaps: text that was unset before the backup, and a second run, which takes nothing.

**Fix.** The first run that meets an erase decides whether the list has anything in common with the folder, and leaves a mark with the list's position. Every run names the list until it has an erase beyond that mark.
No rule without a mark would do: after an import, a list that the backup never had shares all the folder's edits too.

A model testing that fix found three regressions, all mended: the mark came along from another cluster's folder, an earlier loss passed for the restore, and a repeat of a later add passed for old text.

**Cost.** Two more origins in the vector of such a list.

**Test.** `steward-08`, and `afterfix-81` with `AGAIN=1` and `LATE=1`; `refix-06`, `refix-07` and `refix-11`.
