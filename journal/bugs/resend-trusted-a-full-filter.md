# A resent removal took another's add that fitted a full filter

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** After 70 edits behind a cut, a removal that was resent under a later token took an add that its first copy never saw. In another history it missed its session's own add, and the list was in doubt until the heal.

**Cause.** Any low row that the later token had seen, and that fitted the filter of unnamed edits, passed for a copy of one.

**Fix.** The row must also be the session's own by that token. Or the filter must have so few ids that it errs no more than a 16-bit hash, and then any place will do. Every other row is left, and puts the item in doubt unless `after` names it.

**Test.** `tests/cases/quorum-08` and `quorum-09`.
