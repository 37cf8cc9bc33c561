# A node on an empty folder exited if its disk filled while it waited

Status: fixed.

## How it showed

The [audit](../../docs/audit.md) found it in `full_disks`, with seed 104. A node waited for its cluster, its disk filled, and it exited with "No space left on device" when it had met the cluster.

## Cause

A node must save its number before it serves, and gave up if it could not. With a little more room it gave up a step later, when it made its log and its store.

## Fix

It waits for room at each of those writes, and says so in its log and to clients (`once_there_is_room` in `node/src/membership/arrival.rs`). So does a copy of a folder that must save a new number.

A start on a disk that is full already is still refused with that message if the folder's first files are not all there, or if it must set aside shards that were given up.

## Test

`tests/cases/members-18-disk-fills-before-the-entry`, which gives room back a page at a time.

## Cost

A new folder's store is opened twice. A failure to note the time of entry, other than for want of room, now stops the node, as one to save its number always did.
