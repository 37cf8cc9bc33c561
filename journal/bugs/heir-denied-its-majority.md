# A claim got `no_majority` just after a move

Found once by [the audit](../audits.md), with the regions connected in a chain.

**Cause.** A replica that reaches a majority, of which too few count, refused after 0.8 s. An heir counts only once its last tenant or three peers have answered, which took up to two seconds over those relays.
The audit's record does not say which replica answered, so this is the likeliest cause and not a proven one.

**Fix.** While a seat has just passed, a claim waits as long as for an election (`claims/obstacles.rs`). A minority still refuses at once.

**Test.** `an_heir_that_reaches_a_majority_refuses_no_claim_while_its_answers_are_on_their_way`, which holds those answers back.

**Cost.** If the heir cannot come to count, the refusal takes three seconds, during the first six after the move.
