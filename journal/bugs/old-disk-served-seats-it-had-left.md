# An old disk behind a cut served seats that it had given up

Status: open. No fix is possible while a cut-off replica must take edits.

## How it showed

Found in a test of the operator's tools. Shards moved off a node. Its disk was then put back to a snapshot from before, and it started behind a cut. It took edits for those shards.
Claims with `sync: all` missed them, and so did a backup that exited with 0. They merged at the heal.

## Cause

The node goes by its saved map, and the others no longer wait for a node that has handed over.

## Fix

None. Such a snapshot may show no sign of its age. The node then sees just what it would after a plain restart behind a cut, when it must take edits.
The others would have to wait for every node that ever had the seat, also for one that was removed and thrown away, and `sync: all` could then never be answered again.

## Test

`tests/cases/members-22-old-disk-serves-seats-it-has-given-up` is expected to fail.

## Cost

None.
