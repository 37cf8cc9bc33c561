# A rescue changed what an edit took

Status: fixed. It was found by a model testing the libraries.

## How it showed

A checkout bought an item that its session had removed. A claim won 8 after its session had set 5 to 2, and then to 3.

## Cause

A new copy named only the edits that were sent again, so it missed one that had spread and that it knew only by `after`. And a removal was left out if a later one had seen it, though that had not seen all that the first took.

## Fix

A copy keeps its whole `after`. Only increases are left out as replaced.

## Test

`devices-14`, `devices-21`, `devices-04` and `devices-23`.

## Cost

A rescue takes a round trip for each removal of one item, where it sent only the last.
