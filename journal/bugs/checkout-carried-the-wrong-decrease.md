# A checkout carried the wrong decrease

Status: fixed. No release had it.

## Who found it

A model that tested the core through HTTP.

## How it showed

Two sessions had edits behind a cut, and both decreased the milk at the majority. After a checkout there and the heal, half of one decrease was lost. In another history one counted twice.

## Cause

[Carrying](checkout-swallowed-a-decrease.md) worked out what all waiting decreases had taken together, and dealt that out in their order. An early one that had stopped at zero was credited with what a later one took.
The tests had one decrease each, and the random histories compare replicas only with each other.

## Fix

Each takes what it finds at its own place in the replay (`items/carry.rs`).

That alone loses a decrease in another way. Ann's may use up Bob's add in the receipt. His is then carried, and has seen nothing that is still to come.
So a decrease that only other waiting ones have displaced counts as having seen what they have.
At first it got all that they awaited, which is a token's frontier. A model that tried to break the fix had it take an add that nobody had seen (`tests/cases/afterfix-41`).

## Test

`tests/cases/ledger-01`. `changes_add_up_between_the_receipts_and_what_is_left_after_the_heal` draws 20,000 histories in which no session takes more than it has added, and demands the plain sum.

## Cost

A second pass over the rows of an item that has a waiting decrease.
