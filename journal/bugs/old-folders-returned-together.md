# Folders from before an accepted loss served on together

## How it showed

Three of five disks were lost, and the loss was accepted. The old disks then turned up, and were started while the other
two regions were out of reach. After the cut had healed, all three went on acknowledging edits that could never reach the rest.

## Cause

A running node acted on a loss that it had missed only if most of its neighbours were out of reach. That was to spare a
node that had been there at the time, and would get the new map over its open links. But folders that return together
have links to each other.

## Fix

It also acts if the later map comes from a neighbour to which it has no link.

## Test

`tests/cases/members-15-old-folders-return-together`.

## Cost

None.
