# After `accept-loss`, an item whose holder was in doubt could be won again

Written down as a limit, and judged a choice by a model that reviewed the limits.

**How it showed.** A turn was lost everywhere, and may have been Ann's release of the tea. Bob's later claim of the milk and the tea had lost its outcome. It was dropped, since Ann seemed to hold the tea. If it had won, the milk had a second winner at once, and the tea when Ann's time was up.

**Cause.** [The rule](five-seeds-with-holes.md#a-claim-in-doubt-8324723-8344529) was chosen to be right in the likelier history.

**Fix.** No item of such a claim is free while it might stand. It holds the free ones, and another's timed claim lasts at least as long as it had asked. A release ends either.
A claim is dropped only if an outcome since the last lost turn shows that it lost. A later outcome refutes it as a whole only if no turn was lost in between.

**Tests.** `no_item_of_a_claim_that_may_have_followed_a_lost_release_is_free_while_it_might_stand`, and `a_timed_claim_stands_for_as_long_as_a_rivals_might_that_has_lost_its_outcome`, which demanded the opposite.

**Cost.** If the claim had lost, its items are blocked until somebody releases them.
