# A backup waited for undecided claims in every shard, at every replica

Status: fixed, but for the first shards.

## How it showed

In the [audit](../../docs/audit.md), a backup of 16 shards ran for over a minute, in a cut beside two old disks. A test set up the same faults, with claims under way, and it took 101 s.

## Cause

A copy is whole only if it has every claim that some replica holds or has logged. Two old disks and a cut leave no majority, so those claims were never decided.
Each of five replicas waited 10 s for them before it declined, and that began anew for each eight shards. With 1,024 shards it would have taken nearly two hours.

## Fix

Once one shard has had no whole copy, the backup will all but surely exit with 3. From then on a replica waits only until 10 s after the survey, or for half a second (`patience` in `backup/src/take.rs`).

The first shards still wait 10 s for each replica. To cut that short would make a backup fall short that only had to wait for a heal.

## Test

`tests/cases/operators-19-backup-waits-for-every-shard`.

## Cost

The order for a copy has a new header. It was at first a field, which broke the cases that write such an order by hand. A backup that falls short anyway may now lack more of what a slow replica would have got in time. It names those regions.
