# A late copy kept erased text on every disk

Status: fixed. Found by a model testing the core.

**How it showed.** Ten minutes after an erase, a writer repeated an erased put at a refilling node. Two hours later its text was on all disks, though no read showed it.

**Cause.** The others stored the copy as spent. The erase's masks were gone, and one row is too little garbage for a collection.

**Fix.** An object with a row whose edit is already forgotten asks for a collection. If it was ever erased, that purges the store too.

**Test.** `tests/cases/replica-03`.

**Cost.** A collection after each such copy, also on lists that were never erased.
