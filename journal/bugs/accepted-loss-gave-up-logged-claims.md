# An accepted loss gave up claims that the logs still had

Status: fixed. The simulator found it, and stories that were written against the first fix found the rest. It did nothing for [a list's second loss](second-loss-of-a-list.md), which has its own fix.

## How it showed

Two of 600 seeds with `holes`, `log-holes` and `overload` ended with an acknowledged outcome in no store. In the story
that was made of them, an item got a second winner. Only one store had rotted, and four logs had the claim.

## Cause

Three things met. A replica had applied the claim, and its row rotted. Its peers had the entry, but did not know that it was committed.
And most logs had holes at their ends, so the shard waited for `accept-loss`.

That one word did two things at once. It let the replicas elect a leader, and it let the damaged one give up whatever no peer could show.
The second took one round trip, and the first took longer. So the list began a new lineage just before the entry was committed again.

## Fix

The word frees the logs at once, as before. While some peer has applied less than the damaged replica, that one gives up nothing until a leader has committed,
and all seats have counted, for 3 s (`awaits_peers_logs` in `repair/mod.rs`). Some shards can order only after the loss is given up, so the wait ends after 12 s.

At first it did so in any case, and a slow election or a blocked leader still gave the second winner. Two rules now wait without a limit, where the logs need no lost row to go on:

- The 12 s do not run while there is no leader, and a majority in reach is not refilling (`prolong_wait_for_logs`).
- A replica that is behind [does not answer a repair](loss-reported-just-after-a-start.md) while Raft owes it entries. Nothing is given up without its answer.

A first attempt put off the whole word. Lists were then repaired as if there had been no loss, and a replica on an empty disk never got them.

### Taking turns from the logs

No wait could cover every case. Where most replicas are refilling, the shard may be able to commit only after the loss is given up. A replica that hears nothing of
its peers does not know that it is owed entries. And an entry that is in no log [keeps all later ones from Raft](../holes-in-logs.md#still-open).

So a repair no longer depends on Raft for this (`repair/logged_turns.rs`). When the waits are over, the damaged replica asks every seat for its log, the entries behind its holes, and its holds.
A list that is to be given up first takes each of those that is its next turn. Its new lineage then carries them to all replicas, so it does not matter whether Raft ever commits them.
The answers come from the seats that a repair must hear anyway, so a true loss still ends.

- An entry counts if a committed one, or the most up to date one, leads back to it. Any other may have been overwritten, and its operation may have run since.
- A held offer counts if it is of the last opened term, and no witness that knows its promises lacks it. Without the holds, a claim that had taken one round trip was still given up.
- The logs also name lists. One that was begun after the last whole store fell behind has no row anywhere.
- A damaged replica keeps its entries for a peer that is away, as for one in reach. Without that, a restart of the last whole replica after the word had them trimmed (1 of 300 random stories).

The extra round trips brought out a deadlock (seed 1229 with `total-loss`, `log-holes` and `early-acceptance`). All logs had begun again, and a damaged leader's objects were
still at index 55. Its followers took that for entries which they were owed, and kept silent. They now go by its log (`a_leader_owes_no_entries_that_only_its_objects_have`).
That also mended seed 3038 with those and `holes`, in which an accepted loss did not end on `5b39d953` either.

**Limits.** A log is what a replica has in memory. A restart drops the entries that its checkpoint includes, and so does a region's absence of 15 s, unless damage has been noticed by then. A turn that no log has
still takes its list's later ones with it. And a list whose row is whole does not get back outcomes that every store has lost.

## Test

`an_accepted_loss_does_not_give_up_a_claim_that_it_lets_the_logs_commit` in `crates/sim/tests/bugs/logs.rs`.
`an_accepted_loss_gives_up_no_logged_claim_though_the_shard_commits_nothing_for_long` holds the commit back for 40 s.
`an_accepted_loss_gives_up_no_logged_claim_though_most_replicas_refill_and_nothing_is_committed`, `an_accepted_loss_gives_up_no_claim_though_the_last_whole_row_hears_of_no_progress`
and the stories in `crates/sim/tests/bugs/logged_turns.rs` keep Raft from helping at all. Seeds `--with early-acceptance` give the word before any repair.

## Cost

In a shard that was not ordering, and whose replicas have applied different entries, `accept-loss` takes effect up to 12 s after the election. If that needs `trellis vouch`, so does the repair.

There are two new messages, and no change of format. After the word, each damaged replica gets one copy of every seat's Raft log, and keeps the entries until its repair ends.
That takes two more round trips. While it is damaged, its own log may be as long as if every peer were in reach.
