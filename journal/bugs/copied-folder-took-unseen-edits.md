# `sync: all` missed the edits of a second copy of a node

Status: open in part

## How it showed

A stopped node's folder was copied to another machine, and both were started. The copy could not reach the cluster, and
took edits. Claims with `sync: all` found none of them, and a backup that lacked them exited with 0.

## Cause

The cluster hears from one process for each node, and cannot know of a second that it has never met.

## Fix

A folder now notes which files it last served on. If it starts on other files, and at another address than its map has,
it turns clients away until the map has that address or it reaches most regions. A folder or a volume that was only
moved keeps its files, and takes edits behind a cut as before.

**What is still open.** The copy may be the one in reach, while the original is cut off. Compare that with two histories
in which nothing is wrong. In one, the folder was moved and its old machine is gone: the cluster sees just the same, and
must answer `sync: all`. In the other, there is no copy: the original sees just the same, and must take edits. Only an
operator's word after every move could tell them apart. An image of the whole disk, or a copy at the same address, shows
no sign of being one either.

A session whose edit is only on the folder that is cut off gets `session_lost`, though the edit arrives when the two meet.
The replicas see the same if the node's disk was put back from a snapshot, and the edit is gone; then they must say so.

## Test

`tests/cases/members-06-copy-behind-a-cut` and
`a_copied_folder_at_a_new_address_takes_edits_only_once_it_reaches_most_regions`.
`limit_sync_all_misses_an_original_that_is_cut_off_until_it_hands_over` and
`limit_a_session_at_a_copied_folder_is_called_lost_until_the_copy_hands_over` show what is open.
`of_two_copies_of_a_folder_one_steps_aside_and_hands_over` needs a second folder that takes edits behind a cut, so it
now makes one that shows no sign.

## Cost

A node whose files were copied to a new address serves nobody, not even reads, until it has first reached most regions.
So does a folder of an older build whose first start on this one is at a new address. The folder has one more small
file.
