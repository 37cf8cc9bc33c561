# An id whose outcome was given up ran again if it was dated ahead

Known by reading since [an earlier fix](five-seeds-with-holes.md#an-outcome-that-only-one-store-had-8321788).

**How it showed.** A checkout's id was ten minutes ahead, as from a fast device. Its outcome rotted everywhere, and the loss was accepted. The repeat ran, and its winner was told `lost`.

**Cause.** A shard bars only ids from before the acceptance, since an allowance would hold up all its busy lists.

**Fix.** Each list that has lost outcomes also bars the ids that it may have run from later times.

**Test.** `a_checkout_does_not_run_again_once_its_outcome_is_given_up`.

**Cost.** Such a list may answer `id_expired` to a new id that falls between two that it has run, for as long as those were ahead.
