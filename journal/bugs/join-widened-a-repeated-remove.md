# A remove that was repeated under joined tokens took a later add

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** After a remove and a `brief` claim of the same item, the remove was repeated behind a cut under both tokens, the newer first. It took the add that the claim had won.

**Cause.** A join kept the last token's word that the session had seen nothing since its edit. It overlooked what the other had seen of single items.

**Fix.** It compares that too.

**Test.** `tests/cases/replica-05`.

**Cost.** None.
