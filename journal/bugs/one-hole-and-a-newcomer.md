# One hole stopped a shard beside a founder or an heir that was behind

Status: fixed.

## How it showed

Seed 1000030 of `616c192` did not settle. One store was dropped and all nodes restarted, while a founder that had been cut off had no entries yet.
A story showed the same for an heir that needed a snapshot to catch up.

## Cause

An entry that only a hole still tells of stops the shard if two disks are harmed. A disk that had not been a full member counted as harmed if its log was
empty, was short of its bar, or had been sent links by a peer. None of that shows that it has lost anything.

## Fix

Each replica now says for itself whether it is harmed (`Replica::is_harmed` in `life/rejoin.rs`). A founder is not, nor an heir with a whole inherited log,
unless a peer knows that the seat has counted on a later disk.

## Test

`one_hole_stops_no_shard_though_a_founder_…` in `crates/sim/tests/bugs/logs.rs`, and `one_hole_stops_no_shard_though_an_heir_…` in `moving.rs`.
In `crates/model`, the mistake `CountNewcomersAsHarmed`.

## Cost

Two more bytes in the answer to a rejoining replica, in wire version 6. A founder's or heir's snapshot of which no peer knows is now an old disk that shows no sign, like any other.
