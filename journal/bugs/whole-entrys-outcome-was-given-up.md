# An outcome was given up though its entry was whole

Left open by [an earlier fix](five-seeds-with-holes.md#an-outcome-that-only-one-store-had-8321788) of a seed.

**How it showed.** Only north had taken a checkout's tentative entry, and the outcome rotted there. No log had the confirmation. After `accept-loss` the winner's repeat got `id_expired`, and the receipt was gone.

**Cause.** The new leader must hear every row before it lets a tentative entry run, since its withdrawal may be lost. North could not send its row without the outcome. Each waited for the other, until north gave the outcome up.

**Fix.** In format 5 north answers with its turn and position. Each entry adds at most so many positions as it has steps, and a withdrawn one adds none. So if the leader's entries reach that position only by all running, none was withdrawn. It opens its term, every replica makes the outcome, and north is repaired.
If the count differs, the leader waits as before.

**Tests.** `an_outcome_is_made_again_from_its_entry_though_no_log_has_its_confirmation`, and `a_row_that_cannot_be_sent_settles_its_turns_only_if_every_one_of_them_ran`. The models have no rows or outcomes, so none checks this rule.

**Cost.** One short message for each fetch that cannot be served.
