# Bugs of recovery that were weighed and left open

These had [proposed cures](limits-tried-again.md). Each was worked through against the code, and none was built. They stay among the known issues.

**`sync: all` misses a former tenant's snapshot.** In one history a member that once had the shard is down. In the other it runs on an old snapshot behind a cut, and takes edits. A refusal is right in both.
But the map forgets a tenant once it has handed over, so all members of a region in which the seat has ever moved would have to count. One restarting node would then refuse `sync: all`, and spoil backups, in shards that it does not have.
Being in reach is not enough either: it must say that it has no such edits, and a node does not answer for a shard that it has erased. A narrow cure needs former tenants in the map, and that new answer. It would not cover `limit_sync_all_misses`, whose original has the copy's number.

**Rot at a log's end, with no edit.** The spare note already covers a node that was idle, and a busy one has edits in its last quarter second. So a place in `log/tail` would help only if the spare note is lost too, or the node was busy with peers' edits alone.
It needs a mark on each batch from the host to the log's writer, and a slot that format 4 still reads. A wrong mark would hide a true loss.

**`limit_edits_may_be_called_lost`.** The whole log is gone, with its last note. In one history the last edit is the stored one. In the other, one more followed it. That place in `log/tail` lies within the hole in both, unless it is compared with each shard's checkpoint. Without it, "may be lost" is the true answer.

**Stamps after all clocks were ahead.** A list's stamps cannot fall, so all other lists would have to keep the lead. But stamps also date receipts, the lapse of outcomes and, in format 4, timed claims. Each needs a time of its own in the outcome first.

**`operators-28`.** The leaving node waits because an absent seat may have made shadows of the same edits. A shadow is worded by what its maker had merged, so two could differ under one dot, and replicas would then differ for good. To hand the waiting edits to the seats would be safe, but needs a message that they store before they answer.

**A hole in one list, and a list that is pieced together.** Both still need [old entries applied list by list](bug-hole-stops-a-bare-majority.md).
