# A `set` under an erase's token left another copy of an erased add

Status: fixed. Found by a model that checked its record of requests against the promises.

**How it showed.** An add of 19 reached both sides of a cut. A session read it at the majority, erased the list, and set the item to 52 at the cut-off node. That showed 71.

**Cause.** A token names the edits that some replica may lack, so that it covers their other copies. The search for those skipped erased rows.

**Fix.** It finds them too. A mask does not tell its item, so it is named as a batch is. [A repeat is still known for one](carried-decreases-repeat-was-called-reused.md).

**Test.** `tests/cases/verdicts-01`.

**Cost.** While a replica lacks erased edits, tokens are as long as after a checkout.
