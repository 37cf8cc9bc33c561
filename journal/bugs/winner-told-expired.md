# A winner's repeat was told `id_expired`

Status: fixed

## How it showed

A claim won, and its repeat a few seconds later got `id_expired`, though every replica had the outcome. That took an id that
was nearly an hour old, or clocks that were all ahead. Once the clocks were right, the same repeat got its outcome again.

Once that was mended, a claim whose id was already old when it ran could still get `id_expired` at one replica, and then its outcome at another.

## Cause

`judge_id` asked the clock before the record. And once the barrier that expires an id had passed, the answer was `id_expired`
without another look, though the barrier may bring the very outcome to a replica that had missed it.

And a store drops an outcome by the time in its id alone, when it suits it. A replica that had done so said `id_expired`, and the others were not told.

## Fix

The record comes first, and is searched again behind the barrier (`order/lookup.rs`). An outcome is withheld only when both its id
and its stamp are behind the horizon, by as much as lets a store drop it. Without that, replicas would disagree for hours on which
old ids have an outcome, since each store drops them when it suits it.

A replica that may have dropped an outcome says so in a second barrier, and every replica withholds that outcome from then on.
No clock has a say in that. The first barrier must not do it: a replica that merely lags cannot tell, and finds the outcome behind that barrier.
One that has the outcome of an old id shows it only behind a barrier of its own, since it may have missed the other's.

## Test

In `crates/sim/tests/bugs/ids.rs`: `a_winner_whose_id_has_just_grown_old_is_told_that_it_has_won`,
`a_replica_that_missed_a_claim_finds_its_outcome_behind_the_barrier_that_expires_its_id`, `so_does_one_that_cannot_tell_a_missed_outcome_from_a_dropped_one`,
`an_id_that_was_old_when_it_ran_stays_expired_at_replicas_that_still_have_its_outcome` and `so_it_does_at_a_replica_that_was_cut_off_when_it_expired`.
On real processes, `clocks-02-winner-told-expired`.

## Cost

An old id now costs up to two reads of the store, and a replica that lags must catch up on the list before it says `id_expired`.
On a list that may have run the id, that answer takes two round trips.
The outcome of an id that is over an hour old, by the replica's own clock too, takes a round trip, and a minority answers `no_majority`.
While a store has a hole where the outcome would be, the answer waits for the repair. Not measured. No format changed: a barrier says that it withholds by the time in its own id.

## A slow clock in a cut

A replica that restarted in a cut went by its own clock. If that was behind, it showed an outcome for which the others had said `id_expired`.
It cannot tell two histories apart: it was down for a second and its clock is right, or it was down for two hours and its clock is two hours behind.

So it now shows an outcome by itself only if a majority's clocks say that the id is young. Those that it has heard since its start will do, since their votes keep ticking.
Two majorities share a region, so no replica can have dropped that outcome, unless clocks were set back in between.
The tests are `a_replica_that_restarts_in_a_cut_with_a_slow_clock_shows_no_outcome_that_has_expired` and the story after it.

That costs availability. A replica that has heard fewer than two other regions since its start answers every repeat and lookup with `no_majority`, also with a right clock.
