# `trellis node remove` said that an awaited disk held nothing

Status: fixed.

## How it showed

Found in a test of the operator's tools. The command said that a node "holds nothing that the cluster waits for", which is the word to wipe it, though it had the only copy of an edit.

## Cause

There were two. Given `NAME@NUMBER` of a replaced machine, it looked for that name among the awaited nodes, but the machine had been renamed.
And a node behind a cut went by its own old map, in which the removal was long done, though the node had since been taken back.

## Fix

It also knows the machine by its new name, and among the members by its number, which a second test found missing. And a change of members succeeds only if a majority of the regions has confirmed the map.

## Test

`tests/cases/operators-24-remove-says-an-awaited-disk-holds-nothing`, also with `STALE=1`, and `operators-27-remove-calls-a-replaced-tenant-empty`.

## Cost

Without the map's majority, the command fails even for a change that has been made.
