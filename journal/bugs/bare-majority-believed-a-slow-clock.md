# One slow clock got right ids refused while only a bare majority's clocks were known

Status: fixed.

## How it showed

A test of the operator's tools found it, in an attack on [an earlier fix](right-ids-refused-as-ahead.md). East's clock was two days slow, one region of three was down, and east was paused for 3 s.
From then on every claim at east got `invalid`, as if its id were from the future: 217 of 217 in 12 s. With all five regions up, that lasted for about 0.2 s. Nothing was lost, but `invalid` tells its sender not to try again.

## Cause

A node drops the votes on the time after a pause. Its own clock is overruled only by a majority of *all* regions, so not by the others in a bare majority. The id was judged by that clock.

## Fix

An id is too far ahead only if it is so by the latest time that a majority's clocks allow (`latest_unix_millis` in `replica/src/order/lookup.rs`). The age of an id was judged by that time already.

## Test

`one_slow_clock_gets_no_right_id_refused_in_a_bare_majority` in `crates/sim/tests/bugs/ids.rs`.

## Cost

While only a bare majority's clocks are known and one of them is fast, its peers take ids that are that far ahead too, as its own node did already. Their outcomes are [kept for longer](ids-from-ahead.md). No format changed.
A test saw such a peer take ids from 3,000 days ahead, until the fast clock was put right.
