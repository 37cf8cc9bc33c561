# Checkouts with a stale `expect` stalled every replica, and again after a restart

Found by a model testing the node's guards, and the restart by one that tried earlier leads.

**How it showed.** 4,000 brief checkouts on a full list, under 200 KB in all, kept a node from answering any other household for 70 s. Each restart replayed them for another minute.

**Cause.** Each wrote the whole view, fields too, and hashed it. `changed` leaves the list as it was, so that could be repeated without end, at the price of any claim. On a large list every checkout, even of a wrong round, also copied the list for a job.

**Fix.** The digest is kept with the list, and made from the items alone. A step that is known to fail goes to no job. Steps that do walk over a list are charged. See [long steps](../long-steps.md).

**Test.** `ingress-01`, `ingress-02`, `a_checkout_that_leaves_a_long_list_as_it_was_needs_no_walk_and_no_copy`, `a_burst_of_erases_of_a_long_list_is_cut_short_and_its_claims_and_edits_go_on`.

**Cost.** Eight bytes for each list in memory. Checkouts and erases of a long list can get `overloaded`.
