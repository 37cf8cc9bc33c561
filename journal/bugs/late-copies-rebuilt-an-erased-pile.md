# Late copies of erased decreases stalled the nodes

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** 70,000 decreases reached both sides of a cut, and the list was erased. At the heal, other lists' claims got `unknown`.

**Cause.** Each late change walked all the masks, judged every unagreed row again, and built the whole pile anew.

**Fix.** A late row and its carried part are judged as they come. The masks are walked only for an item's first row.

**Test.** `a_late_copy_of_an_erased_decrease`, which counts the work.

**Cost.** None.
