# The repeat of an edit that had no id moved it back

Status: fixed for ids that this release's nodes make, but for a decrease whose repeat finds an add with a later id.

## Who found it

A model that tested the core through HTTP.

## How it showed

An edit without an id got `unknown` at a stalled disk, and was repeated under `error.id` at a node that lacked it. After the heal a decrease of 2 had left milk 5 at 5, and an add of 3 had been taken by an earlier decrease.

## Cause

The first copy had seen all that its replica had, and was placed above that. The repeat had only its token, and was placed lower. The lowest copy speaks.

## Fix

A node marks the ids that it makes for edits, in four of their random bytes. A repeat under such an id goes 2^24 higher, as an edit does whose `after` has an unknown one. The first copy then speaks once the two meet.
At first every repeat went higher. A model that tried to break the fix had such a decrease take its session's later add (`tests/cases/afterfix-22`). So a decrease stays just below the lowest add whose id is not older than its own, unless it has seen no increase and cannot count by itself.
There it may still take less than its first copy, which may have seen a higher add (`known_issue_the_repeat_of_a_decrease`).
To let a marked row speak whatever its place would raise the edit when the copies meet, past adds that had seen the lower one.

## Test

`tests/cases/core-05-repeat-undoes-a-decrease` and `core-10`, and `the_repeat_of_an_edit_that_had_no_id_leaves_it_in_its_place` in `crates/lattice/tests/lattice/tokens.rs`.

## Cost

Such an id has 42 random bits for each millisecond, where it had 74. If the first replica's clock was over 2^24 ahead, by such a jump of its own, the repeat still speaks.
