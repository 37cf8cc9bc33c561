# A leader that had been suspended shortened a timed claim

Found by the simulator: seed 3021 `--with upgrade` on `da1c87ba`.

**How it showed.** A claim of 2 s ended within a second of being won, with every wall clock right.

**Cause.** The regions' votes are offsets from the uptime, which stands still in a suspension. A leader that resumed took the claim's start from them before heartbeats had renewed them.

**Fix.** For a second after its own clock has gained on its uptime, a leader takes no timed claim while that clock is ahead of the vote.
Starting from its own clock would need no wait, but a clock that is set days ahead would then prolong claims by as much.

**Cost.** Timed claims wait up to a second after a leader's clock is wrongly set ahead.

**Test.** `a_suspension_shortens_no_claim`, `votes_may_lag_after_a_suspension`.
