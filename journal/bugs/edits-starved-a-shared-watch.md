# On a slow link, one session's edits kept other watched lists from showing

Status: fixed. It was found by a model testing the libraries.

**How it showed.** At 100 KB a second, a list of 300 KB was never shown beside one that got an add every second.

**Cause.** Each add overtook its list's stream, and that made the shared request anew, whatever was still on its way.

**Fix.** The oldest request that has yet to bring one of its lists stays, and the others' lists go in a new one. Waiting for it was the other option, but a list that is `behind` would then hold up all.

**Test.** `sessions-14`.

**Cost.** A second connection to that node, until the next list joins.
