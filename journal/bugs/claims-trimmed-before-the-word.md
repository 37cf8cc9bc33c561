# Logged claims were trimmed before an operator could accept a loss

Status: fixed.

## How it showed

On three real nodes, 60 lists took two claims each after a checkpoint. All nodes were killed, the same stretch of each store was overwritten, and `accept-loss` ran 8 s after the start.
Every log had been whole. Yet the 28 lists in that stretch kept only the adds, and both items were won again.

## Cause

An entry for a lost row counts as applied, so that one list does not stop its shard. With the row lost everywhere, every replica said so, and all trimmed the entry.
The earlier stories each had a replica that lagged, or a lost base, which kept it in the log.

## Fix

The entry already waited beside its list, in memory. It now also goes into the checkpoint, and into the copy of the log that an accepted loss gathers.
Not trimming while a shard is damaged would have been shorter. But other lists' claims would then grow the log without bound, or push the entry out within minutes.

A list with more waiting entries than `waiters` still drops them all.

## Test

`a_claim_that_waits_for_a_row_which_rotted_everywhere_outlasts_the_raft_log`, with and without a restart before the word.

`a_shard_orders_again_once_the_loss_of_a_list_with_a_held_claim_is_accepted` had relied on the fault: its unanswered claim was dropped, so its history passed the checker.
With the answer delivered, the same story gave a second winner. It now demands that the claim holds in both, and a story with a held release keeps the check of the history.
