# An erase swallows a decrease whose add it lacks

Status: open. Found by a model testing the core.

**How it showed.** Ann added milk 5 behind a cut, and changed it by -5 at the majority, which erased the list. After the heal it had milk 5.

**Cause.** A checkout [carries](bug-checkout-swallowed-a-decrease.md) such a decrease. An erase masks it, without its amount or what it saw.

**Fix.** None. A carried row would keep the item's name on disk, against the erase's promise. It would have to wait among the masks, and be given back to its item when an add that it saw arrives, alike at every replica and whatever entries come between.

**Test.** `tests/cases/quorum-04` is expected to fail.
