# The repeat of an edit that had no id moved it back

Status: fixed for ids that this release's nodes make.

## Who found it

A model that tested the core through HTTP.

## How it showed

An edit without an id got `unknown` at a stalled disk, and was repeated under `error.id` at a node that lacked it. After the heal a decrease of 2 had left milk 5 at 5, and an add of 3 had been taken by an earlier decrease.

## Cause

The first copy had seen all that its replica had, and was placed above that. The repeat had only its token, and was placed lower. The lowest copy speaks.

## Fix

A node marks the ids that it makes for edits, in four of their random bytes. A repeat under such an id goes 2^24 higher, as an edit does whose `after` has an unknown one. The first copy then speaks once the two meet.
At first every repeat went higher. A model that tried to break the fix had such a decrease take its session's later add (`tests/cases/afterfix-22`). So a decrease was kept below the lowest add whose id was not older than its own. That was a guess: beside another shopper's add it took less than its first copy.

From format 5 on, an add says what it has seen. One that names the first copy holds the repeat down by itself. One whose filter of unnamed edits has that id, and so few others that it errs no more than a 16-bit hash, lies above the first copy, so the repeat goes just below it.
Beside a fuller filter the repeat goes high, and the item is in doubt until the first copy comes. No other add can have seen the decrease.

The first copy's replica may have made such a jump too, and 2^24 was then too little. So a jump now goes at least to its id's time, at 2^16 places a millisecond.
To let a marked row speak whatever its place would raise the edit when the copies meet, past adds that had seen the lower one.

## Test

`tests/cases/core-05-repeat-undoes-a-decrease` and `core-10`, and the tests named `the_repeat_of_` in `crates/lattice/tests/lattice/tokens.rs`.

## Cost

Such an id has 42 random bits for each millisecond, where it had 74. After a jump, a list's places take 9 bytes where they took 4.
Jumps have since gone [by the replica's time](jumps-overtook-a-repeat.md).
