# Spare rows

## The problem

A list that had lost its [old ids](old-ids-beside-the-row.md) started from nothing, and its next checkpoint overwrote its sound row.
If every replica had lost them, `accept-loss` left an empty list. [A review](review-of-old-ids.md#the-items-go-with-the-ids) showed that with a story.

The row can go on if it refuses every id from before its boundary. That boundary is just after the latest spilled id, so no fresh edit is refused.
But each replica has its own, and two that differ would count a late edit differently.

## The options

| Option | Verdict |
|---|---|
| An entry that names the boundary, as the review proposed | Not built. A list that is lost takes no entries, and a replica that still has its ids would have to drop them |
| Keep the row in use with a mark, and drop it once a peer offers a sound copy | Not built. Fetches, listings and merges would each have to know the mark, in the common case of one bad disk too |
| **Set the row aside, and take it up only to begin a lineage** | Chosen. A lineage already makes all replicas take one replica's copy, so no entry is needed. A repair from a peer is as it was |

`replica/src/recovery/spare_row.rs` holds it. The shard's base stores it, in the same write as the emptied row. A testimony names its turn, and
the replica with the latest spare begins the lineage: the first seat may have been behind a cut. Both fields are of format 6, and absent unless there is a spare.

## What it costs

- A writer's edit from before the boundary gets `id_expired` within its 30 days, whether or not it had counted. Nothing is left that could tell.
  The checker calls that a violation and was left so, which is why a unit test shows it and no story.
- A lost list still takes a writer's old edit, since it expects a peer to know the id. If none does, the item is disputed, and the list is not shown until it is set or removed.
  The first story expected such a repeat to vanish, which was wrong: it may be a late first copy.
- Spares are in memory outside the cache, and in each base, until their lists are repaired. A typical one has 1 KB. That was not measured for a hole that hits many lists.
- A replica that loses its base too loses its spares.

## The gate

The review feared that a task which the gate does not name would stop the node. An unnamed task was parked already, but there were two other ways past:
every kind of request but an edit passed, and `Shard::visit` gave a thin list to any caller. Now the requests that pass are named, and `visit` gives only whole lists.
The lattice's assertion stays, for work that is wrongly named as harmless. To go on there would count an edit twice.
