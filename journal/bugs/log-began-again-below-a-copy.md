# After an accepted loss, new entries took indexes that replicas had passed

Found by a model that recorded calls through `accept-loss`, on real processes.

**How it showed.** All of a shard's seats lost their disks, and a replaced node's copy brought the lists back, as the manual advises. Later an ordinary partition left one replica without 34 claims.
It came to lead, and **all 34 items were won twice**. A new reader of the feed also missed 34 of the next 60 receipts.

**Cause.** The Raft log began again at index 0. The catch-up from the replaced node had set each replica's `copied` to that node's last index. So a replica passed for having every new entry up to there.
It installed snapshots without a catch-up, and the feed's cursor began beyond the new receipts.

**Fix.** A leader that sees such an index proposes nothing, and moves the start of its log beyond it (`recovery/outgrown_log.rs`). It first commits one more entry, since a deposed leader sees such indexes too.

| Tried or weighed | Result |
|---|---|
| Lower `copied` | The objects and the old receipts keep their indexes, so the feed would give a list's receipts out of order |
| Let the empty seat inherit the replaced node's log | A joining node has a copy and no log |
| Fill the gap with empty entries | A year's log has 600 million |
| Step down after the move, and stand again | Built first. The followers still had their leader, and later elected a log that had not moved. The leader now keeps its term |

**Tests.** `a_replica_catches_up_with_claims_after_a_loss_that_left_only_a_replaced_nodes_copy`, `losses-01` and `losses-02`. The rule has no model yet.

**Cost.** See [the fork](copy-ahead-of-every-log-forked.md), whose fix shares it.

**What is left.** A leader that has heard of no such copy can still use those indexes. `accept-loss` asks for all nodes to be connected.
