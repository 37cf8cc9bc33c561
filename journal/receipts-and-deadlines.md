# Receipts by round, claims that expire, and the listing

A small shopping app, tried as a new user would write it, lost its receipt whenever the caller died after the checkout. A vanished
shopper held an item for ever, and nothing could say which lists exist. Each remedy needs state that outlasts restarts, moves,
repairs and backups. The choice each time was whether to build a second path for that, or to ride on one that is already tested.

## Where a receipt lives

| Option | Cost (modelled, at the peak's 1,500 checkouts a second and about 400 bytes each) | |
|---|---|---|
| In its list | The hottest list would hold about 47,000 receipts, or 19 MB, and load them with every read. A cold list would never drop its own | no |
| An object of its own | Objects are never deleted: 130 million more each day | no |
| A fourth table | Its own transfer, repair, comparison and backup | no |
| The outcome's row, expiring a day later | One more index row. About 52 GB a day in each region, as for any option | chosen |

The index row is filed under an *alias*, an id made of the round. So the lookup of ids serves it, with its barrier, its limit on long reads and its handling of holes.
The shopper was not in the outcome, so a won checkout has a new tag. The old one still reads.

What it costs:

- A run of the store is rewritten for age only when its newest row has expired. On a shard that has fallen quiet, ordinary outcomes beside a receipt now stay on disk for a day. No client sees them.
- For the same reason, a hole in such a run that no replica can fill lasts for a day and not an hour, unless the loss is accepted.
- Replicas compare a receipt only in its first hour. After that, checksums and the scrub guard it.
- Every rewrite of a shard copies its day of receipts. That was not measured.

[The feed of all receipts](feed.md) is built on these outcomes.
A stamp cannot be the cursor, since it comes from the asker's clock and may be older than one already given.

## Who ends a claim

| Option | |
|---|---|
| Each replica, by its clock | Two replicas at one position would show different lists |
| The next claim, lazily | Safe, but readers see the item held until someone tries |
| A release that the leader sends as a client would | Its repeats and races take positions that the checker cannot count |
| The leader's time in an entry, only when something is due | Chosen. It costs other entries one byte, and takes a position only if it ends a claim |

Each replica keeps the first deadline of each list in memory and in its shard's base, so that a list on disk is found. That is one entry for each list with such a claim, rewritten at every checkpoint.
If a base is lost to rot, its entries return as the lists are visited. Until then that replica, if it leads, ends such a claim at the list's next request.

The first 400 seeds failed four times, all in the demand that a restore changes nothing: the restored cluster had rightly ended the backup's claims. The demand now asks for exactly that.

## The listing

A page for each shard would make a caller send 1,024 requests to find three lists. So the node walks the shards itself, up to 16 at a time, through the path that passes any call on to a replica.
A replica scans its store and lays its unstored lists over that. Forcing a checkpoint, as a backup does, would have let any household cause 1,024 of them.
