# An accepted loss gave up claims that the logs still had

Status: open only if the shard commits nothing for 12 s after the operator's word.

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
and all seats have counted, for 3 s (`awaits_peers_logs` in `repair/mod.rs`). Some shards can order only after the loss is given up, so the wait ends after 12 s in any case.

A first attempt put off the whole word. Lists were then repaired as if there had been no loss, and a replica on an empty disk never got them.

**What is left.** A shard that is merely slow to commit looks like one that never will. The damaged replica knows that the entries are committed, and could tell
its peers so without a leader. That needs a new message, and was not tried.

## Test

`an_accepted_loss_does_not_give_up_a_claim_that_it_lets_the_logs_commit` in `crates/sim/tests/bugs/logs.rs`.
`known_issue_an_accepted_loss_gives_up_a_logged_claim_if_the_shard_commits_nothing_for_long` shows what is left. Seeds `--with early-acceptance` give the word before any repair.

## Cost

In a shard that was not ordering, and whose replicas have applied different entries, `accept-loss` takes effect up to 12 s later. No format or message changes.
