# Two harmed disks can stop a shard that has lost nothing

Status: a limit. A true word for the restarted disks ends the wait, with no loss accepted. Without an operator it does not end.

## How it showed

A leader logs an entry that reaches nobody, and a hole takes it. A second disk is emptied or damaged, and a third node restarts. With all five
connected, the shard answers `no_majority`. On `23ca281` it went on. Random stories that aim at this found it in about one of forty with two harmed disks.

## Cause

It is the price of [allowing for an old disk beside harmed ones](held-claim-in-every-hole.md). The answers are the same as if the entry had been committed by those three,
and the third were on an old disk that shows no sign of it. Going on would then give an item a second winner.

## Fix

Only the restarted disks are in doubt, so `trellis vouch` ends the wait, and `status` now says so. An heir that had already rejoined did not take its last tenant's word, and now does.
A tenant that left while running used to keep its holds only in memory, so after a restart no word was taken for its disk. Its checkpoints now store those holds (`holds_to_store`), and the disk goes on speaking for the tenancy.
Leaving them among its live holds would have been shorter. But no entry ever releases a guest's, and backups and lost sessions wait for live holds.
An heir whose last tenant was itself waiting for the entry inherits that bar, and no word lowers it. If such an heir is needed for a majority, the shard still needs `accept-loss`.

Three ways to do without the operator were worked out and not built:

- **Ask the peers about the third disk.** They cannot know what it acknowledged just before it stopped.
- **Count a second hole only if its log had come as far as the entry.** A disk that is both old and damaged would then pass for sound.
- **Believe a leader's note that it had not committed the entry.** That takes a new record in the log. And the entry may be of an offer that was decided in one round trip, and the last sign of it.

## An offer in three holes

Two witnesses held an offer that was never decided, and holes take it from both. A third witness's log cannot tell what it held. The fourth has only restarted, and denies the offer, as an old disk would.
A true word for the fourth ends the wait. `trellis vouch` used to refuse it, since every replica counted as forgetful while its shard awaited acceptance. One that would take a word no longer does.
If the fourth cannot tell either, nothing shows that the offer was not decided, and the wait is right.

A review of the simulator's allowances found it. The story is `a_word_ends_the_wait_if_three_holes_meet_an_offer_that_was_never_decided`.

## Test

In `crates/sim/tests/bugs/logs.rs`, `limit_a_shard_waits_for_a_word_if_a_hole_and_an_empty_disk_meet_an_entry_that_was_never_committed` and the three stories after it.
In `moving.rs`, `an_heir_that_has_rejoined_takes_its_last_tenants_word` and `words_end_the_wait_…`. `crates/model/src/harm` checks that true words are enough after any two faults, unless an heir has inherited a bar.

The simulator failed about one seed in 5,000 over this wait, which no store can avoid. Its operator now gives true words there after 13 s (`doubts_a_third_disk`), and the shard must settle within the same 30 s as before.
Seeds 8009402 and 6049152 of `e3f7f27` ran as before up to the word, and were then clean. In the second no replica called itself forgetful, so the sign is a lost entry and not that.
Seed 8001341 is of another kind: two logs of three ended in a hole, where the simulator had counted fewer.

## Cost

The shard orders nothing until the operator acts.
