# The protocol, and how it departs from the paper

## The problem

Observable atomic consistency (Zhao and Haller, arXiv 1802.09462) says: gather the replicas' states, agree on their
join, take the step on it. Its prototype freezes edits meanwhile, waits for every replica, ships whole states and keeps
nothing on disk. Basketline can afford none of the four.

## What we do instead

| The paper | Trellis | Because |
|---|---|---|
| One state, frozen during an ordered operation | Two points, `agreed ⊑ merged`; only `agreed` is stepped | an edit must never wait |
| Every replica must answer | Those that are well; the answer names the others in `unheard` | a region may be away for ten minutes |
| Whole states | The delta `merged − agreed`, kept small by settling | 50,000 removals must cost a claim nothing |
| One order for the store | One sequence of *turns* for each object | linearizability composes, and a hot list must not stall the rest |

## The decision that shaped the rest: an entry names its turn

The first plan had `agreed` move only with the Raft log. That needs a snapshot format beside the catch-up, a checkpoint
that is atomic with the applied index, and a third state for a claim that is answered but not yet in the log.

We made the leader (or the asker) give each entry its object's turn. Taking an entry is then idempotent, and `agreed`
may run ahead of Raft. Three things fell out:

- A fetch can carry `agreed`: the later turn simply wins. So a Raft snapshot has no data. The follower catches up as it
  would after any cut, and then accepts the snapshot's index.
- A claim decided in one round trip is applied at once, everywhere, and the next edit or claim builds on it.
- A checkpoint can write whatever is in memory.

The price: a replica that jumps turns must also get the outcomes in between, or it would run a retried id again. They
travel with the object, in pages for a hot list. And an asker that is carried past its own step by a fetch can no longer
show the list right after it; it answers `unknown`, and the retry gets the recorded outcome.

## Spreading: dots numbered across the shard

| Option | Verdict |
|---|---|
| Keep each peer's unacknowledged deltas | 36 million edits to queue and replay. No. |
| An index of changed objects, by time | Works, but is one more thing to write at every checkpoint, and to get right on an old disk. |
| Number dots for each (origin, shard), not each (origin, object) | Chosen. |

With shard-wide numbers, an object's own version vector says whether it changed since a peer fell behind. The index is
the cache for a short absence and a scan of the shard for a long one. One vector for each shard says who lacks what, so
any replica can hand on any origin's edits, and nothing is acknowledged or resent.

It leaves one hole, found on paper: a fetch can bring an edit ahead of its stream, and if its origin then dies, no
vector shows that one replica has it. That replica makes an empty edit on the object (`spread/strays.rs`), and
causality does the rest.

We first meant to merge changes without waiting for what their author had seen, which removes all waiting. But a
checkout could then buy `add 5` and a later `add 1` without the removal between them. Changes wait.

## Known limits

These two are of the first design of edits, which [edits with names](edit-names.md) replaced. [The guarantees](../docs/api.md#sending-an-edit-again-or-late) have today's.

- An edit's id reaches a replica with its change, with a fetch, or among the last eight in an entry. A replica that got a
  removal only through an entry with more, and is sent the retry within the second before it catches up, runs it again.
- A fold (an item changed more than 32 times) assumes that later removals cover the folded edits. A removal made on a
  restored disk that saw only some of them leaves the quantity as it is.
