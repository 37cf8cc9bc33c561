# Folders from before a loss kept starting again

Status: fixed

## How it showed

Three folders from before an accepted loss ran behind a cut, far from the other two regions. After the heal each started itself again up to
eleven times. That took up to five seconds, and no edit that they acknowledge meanwhile reaches the cluster.

## Cause

A node that hears of a loss starts again, to drop its copies. But a start asks only until half of the configured members have answered.
The other old folders were nearer and answered first, so the node went on with its old map.

## Fix

Such a start waits for a map that has the loss, until all have answered or three seconds are over.

## Test

`tests/cases/members-15-old-folders-return-together` with `FAR=1`.

## Cost

That one start takes up to two seconds longer if the cut has returned. No format or message changes. Not measured.
