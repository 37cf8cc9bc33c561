# Members that come and go

The core can hand one seat of a shard to another node. This is about everything around that: where the map lives,
where shards should go, and how fast. `crates/map` has the rules, without I/O; `node/src/membership` runs them.

Figures from running nodes come from one virtual machine with 32 cores that was busy with other work. They are single
runs.

## The map is an object in the store

A Raft group of its own for the map would have needed its own log, its own rules for lost disks, and a way to change
its own members. So the map is a `register` in an ordinary shard, changed by an ordered compare-and-set, and its shard
moves like any other. The node that leads that shard writes the next map from what nodes report. It remembers nothing
that is not repeated within two seconds, so there is no handover.

The whole map travels each time, since for 1,000 nodes it compresses to 21–27 KB. Nodes name their epoch to their
neighbours, and fetch it if they are behind. That alone fails in a large cluster, where neighbours form separate
groups of five, so the nodes of each region also form a tree.

## Where shards go

A node sends heartbeats to everyone with whom it shares a shard. Placement by hashing would give a node with 32 shards
up to 128 such neighbours. Whole ranges of equal length would give it eight, but move half of all shards whenever one
node joins. Neither was built. Four planners in between were, and grew each region from 1 node to 200, by steps of 1, 2, 3, 5 and
7 nodes in the five regions (`crates/map/tests/map/growth.rs`):

| Who gives to a newcomer | Which shards | Moves, against exactly even shares | Most neighbours on the way |
|---|---|---|---|
| Everyone | Their last | 0.98 | 69 |
| Everyone | Those whose other tenants it knows | 0.98 | 59 |
| The fullest few | Those whose other tenants it knows | 0.94 | 40 |
| **The fullest few** | **Their last** | **0.94** | **42** |

Choosing by familiarity was the clever part, gained next to nothing, and was taken out. The fullest node stays within
1.2 times its region's mean. Regions that grow in step get the same layout, and a node of the thousand has four
neighbours; after the uneven history above it has at most 21.

## How fast

A seat that changes hands starts a new life, so the shard's claims under way are offered again, and those at the new
node wait for it to rejoin. By the protocol's round trips that is about 0.4 s of one shard's claims for each move: an
estimate, not a measurement. Doubling five regions is 2,560 moves. Bounded only by how many may be under way, it took
under a minute, which would delay one claim in fifty and so own the slowest 1%. At ten moves a second it would be one
in 250. So that is the default while edits are coming in. An idle cluster, and the seats of a dead node, are not paced.

`grow.toml` at scale 0.01, with a smaller stock of lists, doubled and halved in at most 266 s each. No request failed,
nothing was violated, and the shards ended even. Its waits meant nothing on so busy a machine. On separate ones
their ratio is 1.28 ([results](thousand-nodes-results.md)).

## What the tests found

- A node that came back after its removal never handed over its edits. Its peers had dropped its address, and could
  not open the connection on which they fetch. The map now keeps the last 1,024 former members.
- `node remove` right after a join was refused, by a node that had not heard of the join. Commands now read the
  register first.
- In `faults.toml`, claims missed edits of a region that they had heard. A founder had lost its disk, and with it the
  map, and for some seconds took edits for shards that had moved. A node now asks its neighbours for the map before
  it opens its doors, for at most 1.5 s. One that reached nobody still served. Today a node on an empty folder [waits until it has reached a member](../docs/operating.md#when-a-node-dies).
- `/readyz/ordered` flapped on every node during moves, because some shard was always between leaders. Shards on the
  move no longer count.
- A node stayed `leaving` for ever, in two of ten runs on a busy machine. It had left a shard, saw that the others had
  edits which it lacked, and asked for them again. So it followed the shard, and was never quiet enough to erase it.
  The simulator had not seen this, because its shoppers stop before it demands rest. Now only tenants and successors
  ask, and a story keeps shopping through three moves.

## A hundred nodes on one machine

Without delays between regions, with one worker each and 2,000 lists. Five founders were joined by 95 nodes at once.

| | |
|---|---|
| All have joined | 1.9 s |
| The shards are at rest; the fullest node against the mean | 24 s; 1.02 |
| An idle node's CPU, median and most | 0.65% and 0.75% of a core |
| Its memory | 23 and 40 MiB |
| Its neighbours, and its sockets | 4; 27 and 31 |
| Five are killed, until they are replaced, with `replace_after_s = 5` | 13 s |
