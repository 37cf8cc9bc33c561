# A winner's repeat was told `id_expired`

Status: fixed.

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

A replica that may have dropped an outcome says so in the barrier that expires the id, and every replica withholds that outcome from then on.
No clock has a say in that. A replica that merely lags does not say so, and finds the outcome behind its barrier.
One that has the outcome of an old id shows it only behind a barrier of its own, since it may have missed the other's.

## Test

In `crates/sim/tests/bugs/ids.rs`: `a_winner_whose_id_has_just_grown_old_is_told_that_it_has_won`,
`a_replica_that_missed_a_claim_finds_its_outcome_behind_the_barrier_that_expires_its_id`,
`an_id_that_was_old_when_it_ran_stays_expired_at_replicas_that_still_have_its_outcome` and `so_it_does_at_a_replica_that_was_cut_off_when_it_expired`.
On real processes, `clocks-02-winner-told-expired`.

## Cost

An old id now costs up to two reads of the store, and a replica that lags must catch up on the list before it says `id_expired`.
The outcome of an id that is over an hour old, by the replica's own clock too, takes a round trip, and a minority answers `no_majority`.
While a store has a hole where the outcome would be, the answer waits for the repair. Not measured. No format changed: a barrier says that it withholds by the time in its own id.

The rule needs one clock to be about right. A replica that is cut off, and whose own clock is over half a minute behind, can still show an outcome for which the others have just said `id_expired`.
