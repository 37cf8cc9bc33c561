# A majority of emptied disks passed for a restore

Status: fixed

## How it showed

A test of the operator's tools restored three regions, and cut east off in the second between its rejoining and the first election. West and central
went on, and Ann won the milk. Both then started on empty folders, and east returned. The cluster went back to the backup without a word, and Bob won the milk too.

## Cause

A restore may fill a single region, so a majority of empty disks may go on beside one that is as a restore has left it. East still was.
Nothing asked whether the empty disks were those that the restored cluster had begun with.

## Fix

The cluster's charter names those disks. Like the founders of `init`, they keep a mark until their shards are founded. The rule now holds only while
most seats are on such a disk, with no hole and not outrun (`is_a_restore` in `life/rejoin.rs`). That only takes an exception away, so such a shard waits for `accept-loss` as any other would.
The models have no restores, and did not check it.

A first fix went by the disk's id alone. A second test got the same second winner from folders that had kept their id and lost their logs.
That test also found a sibling that needs no narrow moment: snapshots of restored folders from before their first start were never found to be old,
though a peer knew that their nodes had counted since. They are now held against the peers' records like any disk with a past.

## Test

In `tests/cases`: `members-19-lost-majority-passes-for-a-restore`, `members-20-lost-logs-pass-for-a-restore` and `members-21-snapshots-of-restored-folders`.

## Cost

If most of the folders are replaced in a restored cluster's first second, it needs `accept-loss` or another restore. One more byte in the answer to a rejoining replica, within version 6 between nodes.
