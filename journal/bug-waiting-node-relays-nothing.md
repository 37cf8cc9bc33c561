# A node that waits to enter its cluster relays nothing

Status: open. No fix has been tried. Claims wait, and nothing is lost.

## How it showed

The audit found it, in `disks` with seed 53473 on `c27c944`. The regions were linked in a chain: north, west, south, central, east. South and east started on empty disks.
North, west and central were sound, but every claim got `no_majority` for 11 s, until the heal.

## Cause

An empty founder that meets few members waits, since [another founder may have been restored](bug-emptied-founders-entered-the-old-cluster.md) (`founder_to_wait_for` in `node/src/membership/arrival.rs`).
Until it has entered, it has no links to relay on.

## Fix

None. That wait keeps edits out of a cluster that is being replaced, which is the worse harm.

## Test

`tests/cases/order-12-waiting-node-relays-nothing`, which is expected to fail.

## Cost

None.
