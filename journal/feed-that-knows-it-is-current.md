# How the feed knows that it has missed nothing

## The problem

A cursor has a Raft index for each shard, and a time before which no unread receipt was made. The time moved on when the replica *seemed* current, or by the stamps on the page.
Real processes showed six ways in which that skipped receipts, said that nothing was new, or expired a fresh cursor. Each has its own entry.

## Knowing that a replica is current

| Option | Result |
|---|---|
| Ask for more signs of health | Every sign is from before the request. After a cut or a pause all of them look well for a round trip |
| A barrier in each shard's log | 1,024 writes on five disks for every page |
| Raft's read index | Needs a leader, and a trip to it before the one to a majority |
| **Ask a majority where their logs end** | One round trip, no leader and no write |

A page asks 32 shards at a time, so a round trip for each batch would make it take seconds. The first request has all of a host's shards ask, and later ones say how long ago their page began.
A host asks at most once in 0.2 ms for each of its shards, however many read.

A scan's deadline at first counted from the end of the proof. Seed 3218 `--with apps` then had a request wait over five seconds, so it counts from the arrival.

## Knowing that nothing was dropped

| Option | Result |
|---|---|
| Record the highest index that a shard has dropped | Exact at one replica. But a replica that copies a shard lacks what its sources had dropped, so the mark must travel with every fetch and repair, and be stored before each compaction. And a new reader needs a second rule |
| Keep a receipt's row in the feed as a tombstone | Copies do not carry those either |
| **Keep the time, and move it only on evidence** | Cursors that were given out still work, and nothing new is stored |

The time is now the least of the proof's time and the dates of all unread rows. Reading all those rows for each page would be quadratic, so the scan stops at the first
that shows that the cursor would gain less than a quarter of the life that it has left. A reader of a whole day's backlog then makes about 15 full scans of a shard.

What is left: a receipt whose id and stamp are both over an hour behind the time is dated too early. [The fault model](../docs/faults.md#wrong-clocks) has it.

## Cost

A page takes one more round trip to a majority, and two short messages between each two replicas of each shard. Peers of format 4 cannot be asked, so until an upgrade is finalised a replica goes by signs.
