# A loss was reported just after a start or a heal, though a whole copy was left

Status: fixed, unless most replicas must first copy the shard, or the one with that copy hears too little of them.

## How it showed

In one seed, rot took a list at all replicas but one, and all restarted. Within a second, `status` reported the list as lost, which invites a harmful `accept-loss`.

A story then showed the same without a restart, when the whole copy was behind a cut that had just healed. An `accept-loss` from that moment
gave up a claim that the copy was about to get from the leader, and the item got a second winner.

## Cause

The replica with the whole row lacked the last entries, or did not know that they were committed. Asked meanwhile, it said that it was behind. So had every other.

## Fix

A replica that is behind keeps silent, and is asked again:

- for its first three seconds, if its log goes beyond what it has applied;
- for ten seconds from the first question, and again after each entry that it takes, unless it is refilling or awaits a snapshot (`merely_lags` in `repair/mod.rs`).

The ten seconds do not run while Raft owes it entries (`is_owed_entries`): its leader is ahead or its own log has more to commit, and a majority needs no snapshot.
Without a leader, it is enough that such a majority could elect one. That wait ends with the entries or with the offer of a snapshot, whether or not a loss is accepted.

**Still open.** If no such majority is left, the report comes after ten seconds, and ends by itself once the replica has its entries. The silence cannot last for ever: where most replicas have lost their
bases, there is no leader until the operator has accepted the loss, and that needs this replica's answer.

## Test

In `crates/sim/tests/bugs/logs.rs`: `no_loss_is_reported_while_a_restarted_replica_waits_to_apply_its_own_log`,
`no_loss_is_reported_while_a_replica_with_a_whole_row_follows_after_a_cut` and `an_operator_who_is_early_gives_up_no_claim_that_such_a_replica_is_about_to_get`.
`no_loss_is_reported_though_the_last_whole_row_gets_no_entry_for_long` and `an_accepted_loss_waits_for_the_last_whole_row_whatever_keeps_its_entries_away`
go beyond the ten seconds. An `accept-loss` after such a report [keeps the claims that the logs have](accepted-loss-gave-up-logged-claims.md#taking-turns-from-the-logs).

## Cost

A true loss is reported up to ten seconds later if some sound replica is behind, and not at all while a fault, such as a full disk, keeps the leader's entries from it. A list that has lost edits of its own may wait as long for that replica before it serves.
