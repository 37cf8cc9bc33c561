# A full queue or a slow link defeated an exchange in the same way at every try

Status: fixed.

## How it showed

With a short log queue, seeds did not settle: a shard never rejoined, or an accepted loss never ended. The simulator's
shortest queue was then raised from 1,500 to 5,000 bytes, which hid most of it. It is 1,500 again.

## Cause

1. A host ticked its shards in a fixed order. What does not fit the log's queue is dropped, and asked for again later. If the first
   shards asked in vain, their questions, or the answers to them, filled the queue every time, and the later shards were never heard.
2. Replicas pool their logs in rounds, and a round counted only if every peer answered between two questions, about a second apart.
   An answer may be a whole log. If some took longer, no round ever counted, and the operator's word never took effect.
3. A repair asks about all its lists at once, and waits twice as long after each question in vain. Peers whose stores were behind
   answered two of each burst, so the repair soon crawled at two lists in eight seconds.
4. A replica with many lists waiting for its store dropped a peer's questions about outcomes and names. Those lists waited for that peer, which
   could not serve them before it had its outcomes back.

## Fix

1. Each tick begins at another shard (`host/mod.rs`).
2. A round lasts until every peer has answered (`order/fragments.rs`).
3. Each list that is repaired lets one more ask again soon (`repair/object.rs`).
4. Those questions bring no list into memory, and a peer has one of each open for a shard. They are always answered (`repair/mod.rs`).

## Test

`shards_that_cannot_rejoin_do_not_keep_a_later_one_from_it`, `an_accepted_loss_ends_though_the_peers_never_answer_within_one_round`
and `a_repair_keeps_its_pace_though_the_peers_drop_most_of_each_burst`, in `crates/sim/tests/bugs/queues.rs`; and `outcomes_are_supplied_however_many_lists_wait_for_the_store`.

## Cost

One hash for each tick, and at most one more question for each repaired list. Neither was measured. No format or message changes.
