# After `accept-loss`, an overwritten withdrawal could cancel an answered claim

Found by a model that reviewed the code.

**Cause.** The logs are pooled for a list's last turns, with the entries from behind holes. One of those may be a withdrawal that was never committed, and whose turn another entry took. It was skipped as a repeat of that turn, but obeyed as a withdrawal. So the claim ran in neither turn.

**Fix.** Each turn has one entry before anything is withdrawn, and entries from behind holes rank last.

**Test.** `a_withdrawal_whose_turn_another_entry_has_taken_cancels_no_claim`.

**Left.** If no entry has taken that turn, the withdrawal is obeyed and the claim runs one turn later. It may then see more edits than its answer did.

**Cost.** None.
