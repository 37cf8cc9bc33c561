# A node that waits to enter its cluster relays nothing

Status: fixed, where most founders run.

## How it showed

The audit found it, in `disks` with seed 53473 on `c27c944`. The regions were linked in a chain: north, west, south, central, east. South and east started on empty disks.
North, west and central were sound, but every claim got `no_majority` for 11 s, until the heal.

## Cause

An empty founder that meets few members waits, since [another founder may have been restored](emptied-founders-entered-the-old-cluster.md) (`founder_to_wait_for` in `node/src/membership/arrival.rs`).
Until it has entered, it has no links to relay on.

## Fix

That wait keeps edits out of a cluster that is being replaced, which is the worse harm, so it stays. But a member now tells an empty folder whom it hears,
and those founders count as if they had answered. They run as members of the same cluster, which is all that an answer would show.

To relay from the lobby was not built. It would carry frames for a cluster that the node has not accepted.
While half of the other founders are down, the node still waits and relays nothing. Too few regions are left to order then.

## Test

`tests/cases/order-12-waiting-node-relays-nothing`, and `an_empty_founder_enters_beside_few_members_only_once_every_founder_has_answered` in `crates/map`.

## Cost

None.
