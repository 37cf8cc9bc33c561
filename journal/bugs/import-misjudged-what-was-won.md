# An import chose the wrong edits as those that a claim had won

Found by a model testing the operator's tools.

**How it showed.** Of two concurrent sets that a claim had won, one came in free and was won again. An add from behind a cut was dropped in place of the one that was won. A claim in a second folder deleted a set that the backup had.

**Cause.** The import added up sets, where only the largest counts. It took the start of the replay for what the claim saw, though an edit that is agreed late may come early. And it took any set with an empty binding for an imported one.

**Fix.** Sets count by the lattice's own rule. Every version vector that the claim may have seen is tried, and the item is withheld unless all that come to the quantity agree on how much of it the cluster had by itself. A claim takes back only rows that are known to be imported, and otherwise the item is withheld.

**Test.** `steward-03`, `steward-04` and `steward-07`. The search has one replica for each history, so it draws no concurrent sets yet.
