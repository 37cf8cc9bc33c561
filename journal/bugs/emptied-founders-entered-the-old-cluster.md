# Emptied founders entered the cluster that a restore was to replace

## How it showed

One founder was overlooked in a restore, and ran on. The emptied ones entered its cluster if they started before the
restored one, or if that one was silent for three seconds. All the edits that they acknowledged were thrown away when
the restore was done again.

## Cause

An empty folder entered on the word of any one member, unless a restored founder answered in the same round. Silence
passed for the absence of a restore.

## Fix

An emptied founder now enters only if most of the other founders answer as members, or if all of them answer and none is
restored. Founders that the map has removed, or that have moved, are not waited for. `join` still enters on one member's
word, which is the way out if a founder never returns.

## Test

`tests/cases/members-01-restore-beside-an-old-founder`, and
`an_empty_founder_enters_beside_few_members_only_once_every_founder_has_answered` in `crates/map`.

`folders_that_have_moved_wait_until_a_majority_of_empty_old_machines_is_stopped` now boots its two old machines together,
since the first no longer enters while the second is silent.

## Cost

A founder on a new disk takes no edits while half of the other founders are down or out of reach. It used to need only
one of them.
