# The benchmark's ledger forgot an item that decreases had hidden

Status: the checker is fixed. The store was right. Found by a run of `faults.toml` with a rare mix: see [the last checks](../last-checks.md#the-ledger-can-object-to-a-right-answer).

## How it showed

An item that had been decreased to 0 behind a cut "shows as 4" after the heal.

## Cause

The ledger dropped an item at 0, as if every checkout had an unbroken run of its edits. But a rescue had brought two decreases to the majority ahead of the earlier edits.
They took from the receipt, and so no longer from the adds behind the cut. A decrease that is repeated elsewhere, or made at another replica, does the same.

## Fix

The ledger keeps such an item until an ordered operation has all its edits, and adds up the decreases that may have overtaken its others.
After a checkout it may show from 0 to that sum. With no such decrease, or no checkout, it must still show 0. A removed item is dropped at once, as before.

A run with 60 checkouts a second on 1,000 lists then showed a second way. Of two concurrent sets, a checkout bought the earlier, and a decrease that had seen only that one died with it. Such a decrease now counts towards the sum too.

## Test

Those that begin with `a_hidden_item` in `crates/bench/src/ledger/tests.rs`.

## Cost

Two bytes for each item of the ledger, and hidden items stay in it until their list's next ordered operation.
