# An offer waited for a candidate that had lost

Found by a story, while [hot lists](../hot-list.md) were measured. When a busy leader was cut off, some claims waited 1.35 s where others waited 0.6.

**Cause.** Claims are offered to a candidate before it has won. If two stood in one term, the offers to the loser counted as under way until their timeout, since only a new term ended that.

**Fix.** An offer also ends when another seat leads its term (`Ask::live_offer`), and the shard looks at its waiting claims when the leader changes. The new offer is like one after a timeout, so no rule of the protocol changes.

**Test.** `a_claim_that_went_to_a_beaten_candidate_is_offered_to_the_winner_at_once`. Two of its four moments had waits of 1.35 s.

**The split vote.** At one moment claims still waited 1.5 s. The first candidate nominated one follower, and 15 ms later another with a longer log. They got two votes each, and the next term began 0.9 s later.
Forgetting the grants at a nomination did not cure that, since one of them comes again. So a candidate now nominates once in each step: the first nominee has the longest log of a majority, and can win.
The test now has that moment too. Two candidates have become rare in it, so it no longer shows the first fix by itself. `an_offer_to_a_candidate_ends_when_another_wins_its_term` does.

**What is left.** `known_issue_a_leader_is_replaced_quickly_at_whatever_moment_it_is_cut_off` still fails: a nomination costs a round trip, and claims then wait up to 0.67 s, against a limit of 0.64.
