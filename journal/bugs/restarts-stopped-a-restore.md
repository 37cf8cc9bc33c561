# Restarts during a restore stopped its shards

Status: fixed.

## How it showed

One region is restored, and the others start empty. They rejoin, elect the restored node, and restart before they have their copies.
With all connected and nothing lost, the shards waited for `accept-loss`. `861fd06` did so too.

## Cause

A majority of empty disks may go on only beside a disk that is as a restore has left it. After its election the restored one no longer is, and the others looked emptied.

## Fix

An empty disk that rejoins in a restore notes that (`awaits_restored_copy` in `life/rejoin.rs`). Like a founder's, it then does not count as emptied,
as long as some seat has a log, and no peer knows that it is an old copy.

## Test

The case `members-17-restarts-during-a-restore`.

## Cost

One more byte in the answer to a rejoining replica. The note on disk uses a value that the format already had.
