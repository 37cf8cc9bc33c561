# After `accept-loss`, the feed skipped new receipts

Found by a model testing the operator's tools on real processes.

**How it showed.** A reader had taken 20 receipts that only two lost disks had. After the loss was accepted, it got none of the next five, and no error.

**Cause.** The shard's log went back and used its indexes again. The cursor was beyond them.

**Fix.** A cursor names the last loss that its node's map had, and gets `id_expired` once one of its shards has been given up since. One from before format 5 names none, and is judged by its time.
To go back by itself would hide that rounds may repeat with other contents, which a reader that drops repeats must know.

**Test.** The case `admin-01`.

**Cost.** A cursor has one to nine more bytes. After such a loss a reader starts again at the oldest receipt.
