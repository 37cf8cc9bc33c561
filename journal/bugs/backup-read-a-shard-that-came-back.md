# A backup passed for whole though it had read a shard that was being refilled

Status: fixed.

## How it showed

A test of the operator's tools found it. A slow backup was copying from a node that was removed, and then taken back with `node add`.
The backup exited with 0 and passed `--verify`, but had 330 of 400 lists and 281 of 400 outcomes. After a restore, items got a second winner.

## Cause

The node checked that its replica was whole, and only later read the store: after a wait for one of two places, in three separate reads, and no
faster than the backup took them. At the end it looked only for the tombstone of an erased shard. A shard that has come back has none.

Reading the code showed two more ways to the same end. The shard could be erased and come back after it had covered some reaches, and before it was checked.
Or it could be found damaged, and be repaired with or without a loss: the last read then saw no damage, whatever the earlier ones had seen.

## Fix

A replica counts its *setbacks* in memory: each erasure of the shard, each new hole, and each object that is newly doubted. The count rises before the store
is changed for any of them. If it rises while the replica comes up to the reaches, that begins again. If it has risen by the time of the last read,
the copy gets no horizon, and the backup asks another replica.

The other ways to change a store need no count. A snapshot or catch-up only merges into what is there. A shard is set aside only at a start, and no copy outlives its process.

## Test

`an_erasure_is_a_setback_from_before_the_store_changes_until_after_the_shard_is_back`, `damage_is_a_setback_even_once_it_is_repaired`, and
`a_copy_has_no_end_if_its_shard_has_had_a_setback`. No test in CI has all three parts together: the script that found it needs real processes, a slow link and 90 s.

## Cost

A copy is dropped even if the damage was repaired before it did any harm. If that happens at every replica of a shard, the backup fails, and must be run again.
No format or message has changed.
