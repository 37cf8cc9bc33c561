# A replica that lagged its session refused a claim that it could have ordered

[The audit](../audits.md#a-session-that-lacked-only-a-turn) found it on narrow links: the claim got `overloaded`.

If no peer supplies a token's turn within 2 s, the turn may have been given up. The claim then becomes a barrier, which finds that out. But the claim was
refused whatever the barrier showed.

Now the barrier keeps the claim (`TokenCheck` in `claims/coordinator.rs`). If the turn stands, the claim goes on as its client's retry would, within its first deadline.
It has never been offered by then, so no rule of ordering changes. It costs nothing.

The test is `a_claim_is_offered_once_its_barrier_has_shown_that_the_replica_only_lagged`. The simulator allows `overloaded` on slow links, and so never objected.
