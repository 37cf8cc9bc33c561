# A session's decrease was undone by a second copy of its own set

Status: fixed.

## How it showed

`HISTORIES=500000` found it. Ann adds 5. A session with a `writer` sets 2 elsewhere, hears of the 5, and changes the item by -1.
A second copy of the set, without `only_seen`, then reaches Ann's replica and takes the 5. The list showed 2, where the session's order gives 1.

## Cause

The decrease named the 5, and died with it. A decrease already names nothing that another copy of its writer's removal may take. But it
expected such a copy only if the removal that it knew said `only_seen`.

## Fix

It expects one of any removal of its writer that is not yet old (`may_have_taken` in `lattice/src/bag/prepare.rs`).
The first fix missed the removals that a busy item has archived, so the same happened there (`Archive::may_have_taken`).

## Test

That history is a story in `crates/lattice/tests/lattice/histories.rs`. The oracle in `oracle.rs` restates when a decrease goes blind, and follows the new rule.
While it did not, it failed now and then; that input is among its saved regressions.

## Cost

No format changes. A decrease goes blind if it would take from an add that was concurrent with its writer's own recent `remove` or `set`. Speed was not measured.
