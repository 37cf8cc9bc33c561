# A decrease outlived its add while a removal hid it

Status: fixed.

## How it showed

Found while tracing why [a fix for repeated adds](repeated-add-forgives-a-decrease.md) had failed a test. It was there without that fix too.

Ann adds 2, and Bob removes them. At a replica that has neither edit, Ann changes the item by -1. Bob sets 3 there, without `only_seen`,
and so takes the decrease. A collection forgets Ann's add. Bob's repeat of the set then arrives from a replica that lacked the decrease.
The list showed 2. A decrease dies with what it decreased, so 3 is due.

It was not tried on real processes. The repeat's replica must lack a decrease for a minute, and still report its progress.

## Cause

A decrease that names no add notes how much of what it saw a collection forgets. But only standing decreases did so.
One that a removal has taken [stands again](late-first-copy.md) if the removal's repeat lacked it. It then took its whole amount from other adds.

## Fix

Every such decrease that a collection keeps notes it, whether it stands or not (`Pass::forget` in `lattice/src/bag/forget.rs`).

## Test

That history is a story in `crates/lattice/tests/lattice/histories.rs`. Of 30,000 random histories of that shape, 172 failed before the fix and none after it.
With the fix, `HISTORIES=200000` passed for each kind of random history but the archived one.

## Cost

No format changes. A collection also looks at the removed decreases that it keeps. That was not measured.

No rule for counting changes. But a collection that is only in the log during an upgrade can leave other bytes in such a row at a node that
takes it anew. So [let the cluster rest first](../../docs/operating.md#upgrade), as [before](upgrade-changes-an-outcome.md).
