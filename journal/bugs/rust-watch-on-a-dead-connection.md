# A Rust watch stayed on a dead connection

## How it showed

A connection went dark while the caller was busy. The client made a new one, but the watch showed nothing and never failed.

## Cause

The watch compared only the node with the client's choice, and the client pings only its latest connection.

## Fix

The watch compares the connection, and opens its stream again on a new one.

## Test

`tests/cases/libraries-03-rust-watch-on-a-dead-connection`.

## Cost

None.
