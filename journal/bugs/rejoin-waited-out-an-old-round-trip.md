# A replica waited out an old round trip before it asked again to rejoin

Status: fixed.

## How it showed

Found by the simulator, in seed 4007197 on `5b39d95`: "a node did not rejoin three that count". A node restarted behind links that lagged 2.9 s each way. They mended, and for five seconds it sent its peers no request to rejoin.

## Cause

It asks again after 150 ms and a round trip. It first reached its peers by heartbeats that had been on their way for six seconds. Its request then came to nothing, and the next was due after as long.

## Fix

The round trip counts for at most a second there, which is the slowest that a sound link may have.

## Test

`a_replica_soon_asks_again_to_rejoin_though_its_round_trips_were_seconds_long` in `crates/sim/tests/rules/restarting.rs`.

## Cost

Over links slower than that, a rejoining replica asks about once a second, and gets some answers twice.
