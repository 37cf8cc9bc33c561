# A winner's repeat was told `id_expired`

## How it showed

A claim won, and its repeat a few seconds later got `id_expired`, though every replica had the outcome. That took an id that
was nearly an hour old, or clocks that were all ahead. Once the clocks were right, the same repeat got its outcome again.

## Cause

`judge_id` asked the clock before the record. And once the barrier that expires an id had passed, the answer was `id_expired`
without another look, though the barrier may bring the very outcome to a replica that had missed it.

## Fix

The record comes first, and is searched again behind the barrier (`order/lookup.rs`). An outcome is withheld only when both its id
and its stamp are behind the horizon, by as much as lets a store drop it. Without that, replicas would disagree for hours on which
old ids have an outcome, since each store drops them when it suits it. So is one that is as old by the clocks, once a barrier has expired its id:
after one replica has said `id_expired`, no other that has heard of that shows the outcome.

## Test

In `crates/sim/tests/bugs/ids.rs`: `a_winner_whose_id_has_just_grown_old_is_told_that_it_has_won` and
`a_replica_that_missed_a_claim_finds_its_outcome_behind_the_barrier_that_expires_its_id`. On real processes, `clocks-02-winner-told-expired`.

## Cost

An old id now costs up to two reads of the store, and a replica that lags must catch up on the list before it says `id_expired`.
While a store has a hole where the outcome would be, the answer waits for the repair. Not measured. No format changed.

## What remains

A store drops an outcome by the time in its id alone, while a replica that still has it shows it until its stamp is old too. So a claim whose
id was already old when it ran can get `id_expired` at one replica, and then its outcome at another. It does not run again.
`known_issue_an_id_that_was_old_when_it_ran_stays_expired_at_replicas_that_still_have_its_outcome` shows it.

Withholding the outcome by its id alone, once a barrier has expired that, was tried. A replica that lags then tells a winner `id_expired`
a moment after the claim ran, which is worse, and `clocks-02-winner-told-expired` fails.
