# A restore let given-up operations run again

**Found by** a model testing the operator's tools. Rot took some outcomes and no list, the loss was accepted, and a whole backup was restored.
23 of 150 claims, each won and released, then won again under their ids. Without the restore they got `id_expired`.

**Cause.** The bar on those ids is in the shard's record of losses. A backup has objects, outcomes and a horizon, and a restored shard begins with no such record.

| Option | |
|---|---|
| Join the bar into the horizon | The horizon is the whole node's, and lets stores drop outcomes. Sound shards would lose an hour of theirs |
| A new item in the backup | Format 4 has no room for it, so a cluster that is not finalised would keep the bug |
| **Put it in each exported head's `forgotten`** | Chosen. That field has the same rule: an id from these times with no outcome, which the object may have used, does not run |

No byte changes its meaning, so every build restores such a backup with the bar. A backup that an earlier build took after such a loss still lacks it.

**Test:** `admin-14-restore-runs-given-up-operations-again`. No test had repeated ids across both an accepted loss and a restore.

**Cost:** one more read of a shard's base for each copy, and about 7 bytes in each head of such a shard.
