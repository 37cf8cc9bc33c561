# A restart beside an empty disk passed for a founding

Status: fixed.

## How it showed

In one seed a young id got `id_expired`, which is final. The clocks had disagreed since the founding, and were then all ahead alike for two seconds.

## Cause

A cluster that has never believed a time goes by the earliest clock that it has seen since it was founded. A replica took it for a founding
whenever too few of its peers had founded disks, even if its own disk was one. Of three regions, one empty disk was enough. It had just restarted, so it had seen only the wrong clocks.

## Fix

A disk that has been a full member is at no founding (`is_a_new_beginning` in `life/rejoin.rs`).

## Test

`a_restart_beside_an_empty_disk_is_no_founding_that_believes_wrong_clocks` in `crates/sim/tests/bugs/ids.rs`.

## Cost

Such a replica believes its clocks only once a peer does, or after an hour. No format or message changes.
