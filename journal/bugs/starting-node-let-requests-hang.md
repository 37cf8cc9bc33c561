# A starting node let requests hang until it had recovered

Status: fixed

## How it showed

A test of ordered operations recorded 98 requests of 5.7 s and more, all at nodes that were starting on slow disks. With 1,024 shards and 8 ms for each read, an add waited over 12 s.

## Cause

A node opens its ports first. Once it had found its place in the cluster, nobody accepted connections until its recovery was over.

## Fix

When clients have waited for 3 s, a thread answers every request with `no_replica` until the recovery ends (`turn_away_during` in `node/src/lobby.rs`). Probes get 503.

## Test

`tests/cases/crash-02-slow-start-lets-requests-hang`.

## Cost

A request that would have been served after a start of 3 to 5 s is now refused, and must go to another node.
