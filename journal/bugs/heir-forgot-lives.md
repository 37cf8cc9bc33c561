# A new tenant forgot the lives that the last one knew

## How it showed

One old or empty disk and one move of a seat gave an item two winners, in a story of the simulator.

## Cause

Central's new life had rejoined through north's old tenant, and relied on that seat to refuse a leader which still counted the old life's acknowledgement.
The heir inherited the log, the term and the holds, but not the lives. It acknowledged the entry as the third of five.

## Fix

`Promises` carries the lives, and the heir learns them before it takes up anything else.

## Test

`a_new_tenant_inherits_the_lives_that_the_last_one_knew` in `crates/sim/tests/rules/rejoining.rs`.

## Cost

About a hundred bytes more in one message of each move.
