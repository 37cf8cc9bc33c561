# Collecting garbage

Removed items now do leave rows for a while, folding has other rules, and the log is no longer kept for ids:
see [edit-names](edit-names.md). Settling and retiring are as described here.

## The problem

A list that is used for years must cost what a new one with the same items does: on disk, in a claim, and in a token.
Four things would otherwise grow. Nothing that they let go of may come back with an absent replica, an old disk or an
old token.

| What grows | What ends it | It waits for | Where |
|---|---|---|---|
| Edits that the next claim must carry | Settling, above 48 | A majority | `order/tidy.rs` |
| Dots of an item that is changed often | Folding, above 32 | Every replica | `order/tidy.rs`, `bag/pile.rs` |
| Origins in a version vector, one for each start | Retiring, above 3 ended lives | Every replica | `bag/retired.rs`, `object/retired.rs` |
| The Raft log and the node's log | Trimming | No absent replica | `order/group.rs`, `host/mod.rs` |

A removed item needs none of them. A dot that is seen but not held has been removed, so there are no tombstones.

A shard's status counts the objects that wait (`unfolded`), and names the seats that hold them back
(`collection_waits_for`). The counters are `settles`, `folds` and `retired_origins`.

## Settling and folding

A claim carries `merged − agreed`, which on a list that nobody claims is the whole list. So the leader proposes an
entry with no operation once 48 edits are unagreed. That needs only a majority, so claims stay small while a region
is away.

A change of quantity is a dot, because a removal must take only the changes that it saw. Folding sums each origin's
dots of an item into the last of them. That is right only if every later removal covers them all, so the leader first
fetches the object from every replica, agrees on whatever they had, and folds only what all of them had.

## Retiring

Every start takes a new origin, since the disk may be an old one. Each life that edits a list added about ten bytes
to every token and change, for good.

| Option | Verdict |
|---|---|
| Keep one origin across restarts | No. A node cannot tell that its disk is old, and would use a number twice. |
| Make the live dots again under a present origin | No. A removal still on its way would miss them. |
| Forget only origins with no live dot | Not enough. A list of 20 items, each last set in another life, keeps 20 origins. |
| Leave agreed dots out of tokens, and let the turn stand for them | No. A remove at an empty disk may not wait, and could not say what its session had seen. |
| **One dot that stands for all retired origins** | Chosen. |

Only the last was built. The others fell on paper.

**In the object.** A retirement is an entry. It takes some origins' last dots out of the version vector, and counts
itself as a dot of the origin `RETIRED`. Tokens, changes and removals carry that dot like any other. An origin with no
live dot is forgotten. One that has some stays inside the object, so that its dots keep their names, with the number
of its retirement: a removal that has seen that number removes them. A removal that is ahead of its replica waits for
the retirement as it would for any dot.

**Beside the object.** An old token, change or disk may still name a retired dot, which must count as seen. The shard
already remembers how much of each origin is merged into every object, so that vector, `have`, answers. Where it is
behind, as on an empty disk that has just adopted the object, the slot keeps the difference until `have` catches up.
An object that is sent whole comes with the sender's `have` for this reason, [as a baseline](catching-up.md#old-origins) that is sent and stored once.

So safety rests on one local rule: *a retired dot is covered by the shard's `have` or by its slot*. It does not depend
on the life having really ended, or on what peers keep. A late edit of a retired origin has a higher number, and
merges as usual.

Three things follow, and each has a line of code:

- `agreed` cannot consult `have`, which differs between replicas. So a delta made before a retirement is never agreed
  after it, and the leader proposes nothing else on the object until the retirement is taken.
- While the log is replayed the streams are ahead of the objects, so only the checkpoint's `have` counts.
- A catch-up finds changed objects by their version vectors. One that has retired an origin no longer shows that
  origin's edits, so it is found by its Raft index.

An object that has retired nothing is stored as it was before there were retirements.

**What it gained.** A list of 20 items is edited in each life of its replicas, and compared with a fresh one.

| Against the fresh list | Without retiring, 40 restarts | With it, 200 restarts, two runs | Target |
|---|---|---|---|
| Version vector | 11× | 1.5×, 2.0× | 2× |
| Token | 8.6× | 1.4×, 1.8× | 2× |
| Stored size | | 1.14×, 1.19× | 2× |

    trellis bench scenarios/tombstones.toml --scale 0.001 --json --node-setting threads=2

Only the background is scaled. Both [runs](reports/tombstones-restarts.json) were on one busy machine; the report of the
earlier one without retiring was not kept. The second has no room to spare, and the benchmark stops waiting once a
figure is within the target. What holds always is a bound, not a ratio: at rest a vector names the present lives, at most three
ended ones, and the retirements. The simulator demands that of every seed.

**What reading it again found.** `trellis status --verify` joined the replicas' vectors into a goal. Across a retirement
nobody covers that join, so it would have called a sound list behind.

## Trimming the logs

A Raft entry is dropped once every seat's objects include it, but no more than 2,048 applied entries are kept for a
seat in reach, or 256 for one that is not. Whoever is further behind catches up by objects, so an absent region costs
its peers nothing. The node's log is released up to the oldest batch that some shard has not checkpointed, and never
sooner than 65 seconds, because it is also the record of edit ids.

## Known limits

- A shard's `have` still gains an entry for each life that edited the shard. It is stored once for the shard, and
  travels at the start of a listing and when a peer is told a new baseline.
- A retired origin stays in the stored object and in a claim's delta, at about a dozen bytes, from when it is retired
  with a live dot until the first retirement that finds it without one. Dots of different origins are never folded
  together, so an item that is changed in every life, and never set or bought, keeps a dot for each.
- A list retires origins only after an edit or an ordered operation. One that is only read stays as it is.
- A remove at a disk that has lost a retired addition names it only by its retirement. A replica that has the addition
  and the remove, but not yet the retirement, shows the item until it takes that entry. No ordered operation can.
