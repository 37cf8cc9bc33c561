# An edit on top of turns that were given up stalled its replica

Status: fixed.

## How it showed

By reading, and then in a unit test. A replica on an empty disk took a list's old turns from the log while the others gave them up, and then took an edit.
It could never merge their copy, so its catch-up stalled for good.

## Cause

Its unagreed edits build on what it had agreed, and the new lineage lacks that. Dropping them would lose acknowledged edits, so it refused the copy.

## Fix

It takes the copy, and salvages those edits as it would from behind a hole in its log: they are merged as shadows once every peer has answered.

## Test

`an_edit_on_top_of_turns_that_were_given_up_is_kept_and_stalls_nothing` in `crates/replica/src/repair/lineage.rs`. No story or seed gets there.

## Cost

A decrease that is saved in this way may take too little, like any that is [taken from a difference](../holes-in-logs.md#shadows). No format changes.
