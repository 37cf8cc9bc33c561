# Losses were forgotten when there were too many to name

Status: fixed.

## How it showed

Rot took the unspread edits of 600 lists at one node. A read with the token of one such edit succeeded without it. And of
1,500 lists that had never left a node, 476 read as empty after its store was lost.

The first fix doubted every list of the shard, so a session whose edit had survived got `session_lost` once that edit was retired.

## Cause

The record of losses keeps 512 notes, and dropped the oldest. An edit without a note passes for retired. The log keeps the
names of 1,024 lists that no peer has, and ignored any more.

## Fix

A note that is dropped leaves a hash of its list and origin behind, with the number at which its span began. The spans' ends are merged into one for
each origin. No token's dot in between passes for retired on that list, unless it has been found since. Other lists are not doubted.

A list with over 16 notes keeps only one hash, and is doubted for all origins that lost anything. That takes the loss of all its sound copies,
and its notes then doubted all that it had retired anyway.

Never retiring the origins that a list may have lost edits of was tried too. It lengthens that list's tokens for good.

The log notes that there were lists beyond the 1,024, until a peer has them. If a hole without fingerprints is found
meanwhile, its whole range counts as lost: each list in it that is empty answers `behind` until the loss is accepted.

## Test

`tests/cases/disks-05-lost-list-reads-as-empty`, and in `crates/sim/tests/bugs/holes.rs`
`a_session_is_told_of_its_lost_edit_though_more_lists_lost_one_than_the_record_names` and
`a_session_is_not_called_lost_over_a_surviving_edit_however_many_lists_lost_one`. In `repair/losses.rs`,
`a_dropped_note_still_tells_which_edits_of_its_object_survived_or_were_found`.

## Cost

Each checkpoint of the shard holds about 12 bytes for each note beyond the 512, for good.
After more than 1,024 new lists are lost, lists that were never touched answer `behind` until the operator has
spoken. The record of losses and the log each have a new kind of entry; older ones are read as before.
