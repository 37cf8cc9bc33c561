# An accepted loss gave up claims that the logs still had

Status: open if most replicas must first copy the shard, and it commits nothing for 12 s after the operator's word, or if the last whole copy hears too little of its peers.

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
- A replica that is behind [does not answer a repair](bug-loss-reported-just-after-a-start.md) while Raft owes it entries. Nothing is given up without its answer.

A first attempt put off the whole word. Lists were then repaired as if there had been no loss, and a replica on an empty disk never got them.

**What is left.** Where most replicas are refilling or need a snapshot, the shard may be able to commit only after the loss is given up. One that is merely slow then looks the same. The damaged replica knows that the entries are committed, and could tell
its peers so without a leader. That needs a new message, and was not tried.

A replica that is behind also judges what it is owed by what it hears. If it gets neither entries nor a majority's progress for ten seconds, it answers that it is behind,
and the claims that it lacks are given up (`known_issue_an_accepted_loss_gives_up_a_claim_if_the_last_whole_row_hears_of_no_progress`).
To keep silent then too was not tried. It could make a true loss wait for ever where most regions are gone.

## Test

`an_accepted_loss_does_not_give_up_a_claim_that_it_lets_the_logs_commit` in `crates/sim/tests/bugs/logs.rs`.
`an_accepted_loss_gives_up_no_logged_claim_though_the_shard_commits_nothing_for_long` holds the commit back for 40 s.
`known_issue_an_accepted_loss_gives_up_a_logged_claim_if_most_replicas_refill_and_nothing_is_committed` shows what is left. Seeds `--with early-acceptance` give the word before any repair.

## Cost

In a shard that was not ordering, and whose replicas have applied different entries, `accept-loss` takes effect up to 12 s after the election. If that needs `trellis vouch`, so does the repair. No format or message changes.
