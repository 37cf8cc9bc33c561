# A full disk kept its expired outcomes

Status: fixed. Found by a model testing storage at the limits of size.

**How it showed.** A burst of claims filled a disk of 64 MiB. Four hours later, with no call in between, the store still had 51 MiB, and every edit got `disk_full`.

**Cause.** The store learns what has expired only from a checkpoint. A quiet shard asks for one more when its last outcome expires, but did so only if the log could take optional work. A full disk says no to that.

**Fix.** That checkpoint may use the log's reserve. It is one record and one base, once for a shard's outcomes and once for its receipts.
The checkpoint that purges erased text may too. It can be wanted again and again, so on a full disk it comes only at the usual interval.

**Test.** `a_quiet_shard_on_a_full_disk_tells_the_store_once_that_its_outcomes_have_expired`.

**Cost.** None on a disk with room.
