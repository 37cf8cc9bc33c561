# An emptied heir inherited again, and hid the loss of a majority

Status: fixed.

## How it showed

In a story, a seat's new tenant helps to commit a claim before it has settled. Its disk and the two others with the claim are then emptied.
The shard ordered again with no operator, and a rival won the same item. `23ca281` does the same.

## Cause

The map still named the move, so the emptied node asked the last tenant for the seat's log once more. With that log, which was from before the claim,
it [did not count as empty](old-tenants-log-hid-a-loss.md).

## Fix

An inherited log counts only if no earlier life of the heir has rejoined or run on another disk, and stops counting when the heir learns of such a disk.
A life that has counted is known to the last tenant or to three peers, so some disk that is left knows of it.

A snapshot of the heir's disk from its first life, before it counted, did the same. It now counts as an old disk if a peer knows that the heir has counted.

## Test

`an_heir_that_has_lost_its_disk_does_not_pass_for_sound_by_inheriting_again`, in `crates/sim/tests/bugs/moving.rs`.
The rule only ever keeps a replica from rejoining, and is not in `crates/model`.

## Cost

An heir that rejoins through its peers, and restarts before it has a log, counts as empty until a leader gives it one. That matters only beside enough other empty disks to make a majority.
