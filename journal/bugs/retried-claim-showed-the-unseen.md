# A `remove` left what the answer to a retried claim had shown

Status: fixed from format 5 on. It was found by a model testing the libraries.

## How it showed

A claim's answer was lost, and the library repeated it. The list in the answer had milk 5, and a prepared `remove` left that.

## Cause

A repeat's token sees nothing new, [for the sake of replays](replay-widened-a-remove.md). Only the library knows that a repeat is its own.

## Fix

That token encloses one that has seen the answer. A library opens it at once if it drew the id. Under the caller's id it opens it for the first prepared or `only_seen` edit whose id is younger than the answer, since that is no replay.
An ordered read after each retry would have needed no new token, but it can fail when the claim has already won.

## Test

`callers-09`, also with `GIVEN=1` and `BRIEF=1`. The device of `libraries-31` now claims too.

## Cost

That one token is about twice as long. A brief repeat that is answered by a lookup, as for an expired id, encloses nothing.
