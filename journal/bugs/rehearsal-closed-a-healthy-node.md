# A restore on a removed machine closed a healthy node

## How it showed

A removed founder's machine was used to try a restore. Its region was then cut off. The region's real node turned every
client away, and refused to start again.

## Cause

That node had joined, and its config still named the removed founder. Behind the cut the rehearsal was the only
configured address that answered, so its cluster passed for the one that the operator meant.

## Fix

A stranger has no say if it answers at an address that the node's own map knows to have been given up, by a removal or a
move.

## Test

`tests/cases/members-04-rehearsal-closes-a-healthy-node`.

## Cost

A node that a restore forgot no longer learns of that from such an address. It still does from those of its members.
