# A retry at a lagging node was answered as a first copy

Status: fixed. Found by a model testing the core.

**How it showed.** A claim was retried under the session's latest token, at a node that had yet to take it. The answer's token had seen adds that its list lacked, and a removal took them.
Under an erase's token, the answer showed the erased receipt.

**Cause.** A step answered every request that waited under its id, as if it covered their sessions. That holds only for the request that offered it.

**Fix.** A request that was never offered is answered from the record, as any repeat is. One that was offered, and is overtaken by another's attempt, gets a token that has seen just what the answer shows.

**Test.** `tests/cases/replica-02` and `replica-04`.

**Cost.** Such a retry's answer is a repeat's, so only `shown.` makes its token see the list.
