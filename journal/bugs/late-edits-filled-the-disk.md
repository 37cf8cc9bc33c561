# Late edits filled the disk with copies of old ids

Status: fixed. Found by a model testing storage at the limits of size.

**How it showed.** A household added one item to each of twenty lists every 30 s, under ids that were a day old. After about 1,000 adds, a store of 7 MiB had filled a disk of 512 MiB.

**Cause.** A late edit lowers its list's boundary, so the next checkpoint writes the earlier ids as a new series. The old series was written once more, and kept as long as an outcome, for a backup that had begun earlier.

**Fix.** An empty block replaces each old one, so its bytes are garbage at once. A backup reads a checkpoint's blocks from a snapshot of the store, and so needs no copy.

**Tests.** `a_retired_block_leaves_no_copy_of_its_ids` and `a_snapshot_keeps_its_rows_through_writes_and_rewrites`.

**Cost.** If corruption takes a list's latest row just after its series was replaced, the older row beneath has lost its ids. It then serves only as [a spare](../spare-rows.md).
Each late edit still makes a checkpoint write its list's ids once, and its household is not charged for that.
