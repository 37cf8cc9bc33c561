# A claim ran twice under one id

## How it showed

A claim on a quiet list was sent again after more than an hour, just after its node had been paused or while one region's clock
was slow. It ran a second time.

## Cause

Each worker thread has its own horizon, and treats an id after it as new if the store has no outcome for it. But the store kept one
number for all shards, and dropped outcomes by the horizon of whichever thread had last written a checkpoint. A quiet thread's
horizon lags. The clocks usually refused such ids anyway, which hid the fault until they were in doubt.

## Fix

The store keeps the number for each shard, and only that shard's checkpoint sets it. So no outcome is dropped before a base on the
disk says so, which backups and restarts rely on too.

## Test

`one_shards_horizon_drops_no_outcome_of_another` in `crates/storage/tests/store.rs`. On real processes,
`clocks-04-runs-twice-on-a-quiet-thread`, also with `skew`.

## Cost

A shard that has fallen quiet needs one more checkpoint to let its last outcomes go. No format changed.
