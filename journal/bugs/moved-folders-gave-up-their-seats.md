# Moved folders gave up their seats to empty machines

## How it showed

Three of a shard's five nodes moved to new machines, and their old machines booted on empty disks. After the old
machines were stopped, the shard never ordered again, though every disk was whole. The refusals led to `accept-loss`,
which gave items second winners.

## Cause

A folder that finds a twin under its number retires: it takes a new number, and gets its seats back by ordinary moves.
Only the map's lack of a majority held it back, and with several nodes in a region the map may be on other nodes. The
three folders gave up their votes to empty disks that could not rejoin, and no move can end without a majority.

## Fix

A node now says, when asked who it is, whether it has rejoined and been filled in all its seats. A folder keeps its
number until its twin says so. That holds for any twin, so a folder that counts as a copy no longer hands over and
erases itself beside an empty twin either. A moved folder carries on under its own number as soon as the old machine
stops.

## Test

`tests/cases/members-07-moved-folders-give-up-their-seats`.

## Cost

A second folder of a node hands over its edits only after the first has settled, which takes a refill if that one began
empty. The answer to an inquiry has one more field, so this build cannot read an older build's answers. Not measured.
