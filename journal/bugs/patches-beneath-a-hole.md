# A large list went back further than its damage called for

Status: fixed.

## How it showed

Every replica's store had lost its last write, and an operator accepted the loss. A list then lacked a turn that an earlier, whole write had stored.
It showed in `a_removed_item_does_not_come_back_from_a_whole_old_disk_when_a_loss_is_accepted` once that list's row grew by a few bytes.

## Cause

A large row is written as a patch on its last version. Beneath a hole the store offered only the newest *whole* version, and dropped
every patch on it, also those with no hole between them and that version.

## Fix

It offers the newest version that can be put together without crossing a hole (`newest_remains` in `storage/src/store/merge.rs`).

## Test

`the_remains_beneath_a_hole_include_their_patches` in `crates/storage/tests/damage.rs`, and the story above.

## Cost

None on a sound store. No format changed.
