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

**A hole in one list, and a list that is pieced together.** Both still need [old entries applied list by list](bugs/hole-stops-a-bare-majority.md).

## A second look

| Bug | What was found |
|---|---|
| Both false reports of lost edits | A place in `log/tail` would hide a true loss where the whole log is gone. That hole may take no edit, and yet the only sign that the store was put back: `a_hole_at_the_end_of_a_log_may_hide_that_an_old_store_has_lost_an_edit`. It would be safe where records before the hole show the store to be current. That was not built |
| `operators-28` | Seats that took over the waiting edits would be unsettled until the absent region answered, so the move would not end either. And only the node that acknowledged an edit counts as unheard for it, so `sync: all` could miss them just after the heal |
| `sync: all` and a former tenant | While that member is silent, its other shards already make a backup fall short. The miss needs a refusal of every shard that it ever had, whenever it is down. That was not built |
| Bad sectors at a start | The shard would have to stay closed while the others serve, and the shared log could let go of nothing from then on. That was not built |
| An erased list's name | It is the key of every row, message and listing. Nothing was tried |

## Leads that were tried

| Lead | Result |
|---|---|
| A repeat answers `lost` though that claim survived a loss | Not in a story that repeats a claim behind a lost turn at two nodes |
| Repeated losses with every store rotted never end | A story with two such losses ended, and so did every seed with `total-loss` that was run |
| A leaving node counts damaged peers | [True, and fixed](bugs/leaving-node-counted-damaged-peers.md) |
| A replica whose map lacks a successor does not ask it | [True, and open](bugs/last-copy-at-a-next-tenant.md) |
| No test covers `EndUnknown` | `a_start_stops_if_neither_the_last_frame_nor_the_tail_can_be_read` now does |
| A lost session got `behind`, and then `session_lost` | By reading, it gets `behind` while any peer has edits in a job or waiting on that origin (`spread/lost.rs`). That is safe. The audit's instance was not reproduced |

These were not tried: logs that are gathered after a new leader has begun them, the small files on a full disk, a copy of `accepted.state`, two seeds of older builds, and rows that every replica fails to read within a second.

## A third look

| Bug | What was found |
|---|---|
| A list that reads as empty after rot has taken every trace | [The refusal](bugs/nameless-list-read-as-empty.md) was built once more. Its story, the other stories of `bugs` that were run and 400 seeds passed. It was not kept, since it is the very change that had reported a loss where no list was lost |
| A fast device's lost claim | Nothing was built. To refuse only the ids from ahead in a whole shard would merely put the repeat off until its time, when [no disk tells it from a new one](bugs/fast-devices-lost-claim-ran-again.md) |
| Rounds that come again | No fix can be whole. A list that is lost with its receipts leaves the same disks as an untouched one, whose first round must be 0. A reader may have had the lost round 0 all the same. Where the receipts survive, the list could skip their rounds. That was not built |
| `limit_sync_all_misses` | The cluster sees the same whether a folder was moved, or was copied and its original runs behind a cut. Only a refusal of every `sync: all` after any move would be right in both |
| A backup passes for whole after rot in a log and a store | 384 stories crossed checkpoints, later edits, rot in rows and bases, holes, a lost spare note and a second crash. The damage could not be made in 128. In 248 the backup said that it was not whole, and in 8 the edit had survived. One cause was found apart from those: [one peer's word](bugs/one-peers-word-filled-a-gap.md) |
