# After `accept-loss`, an overwritten withdrawal could cancel an answered claim

Found by a model that reviewed the code.

**Cause.** The logs are pooled for a list's last turns, with the entries from behind holes. One of those may be a withdrawal that was never committed, and whose turn another entry took. It was skipped as a repeat of that turn, but obeyed as a withdrawal. So the claim ran in neither turn.

**Fix.** Each turn has one entry before anything is withdrawn, and entries from behind holes rank last.

**Test.** `a_withdrawal_whose_turn_another_entry_has_taken_cancels_no_claim`.

**A second form.** If no entry had taken that turn, the withdrawal was obeyed and the claim ran one turn later, with more edits than its answer had seen. A withdrawal that no log shows to stand now gives its operation the stored outcome, or else leaves it in doubt. The test is `a_withdrawal_that_may_have_been_overwritten_gives_its_claim_no_new_outcome`.

**Cost.** None.
