# A lost turn without a claim makes `accept-loss` give up logged claims

Status: fixed.

## How it showed

Found by tracing [a second winner that was seen once](second-loss-of-a-list.md#test). A list took 60 adds and then Ann's claim, while one replica was cut off. Its rows rotted at the other four.
A log still had Ann's claim, but after `accept-loss` Eve won the item.

## Cause

The leader takes turns of its own, as after about 50 edits or a restart. The best row lacked one, and no log had it any more. A list takes logged turns only up to the first that is missing.

## Fix

The later entry builds on the lost turn's edits, and nothing shows whether that turn had a claim or checkout.

| Option | Result |
|---|---|
| Step over the gap, and run each operation again | `disks-15` passes. But if the item came in the lost turn, the claim comes out `absent`, and the item is won again (`disks-91`) |
| An epoch for the shard | Not built: damaged replicas cannot commit one, and every comparison of turns would change |
| Step over the gap, and restore each operation by its stored outcome | Chosen. Both cases pass |

Outcomes are stored apart from rows, so every seat is asked for them (`repair/logged_outcomes.rs`). A known one overrules the list (`list/restore.rs`).
Without one, a claim holds its item if that is free, and its id expires, so that nobody is told a second outcome.
A new leader that finds an entry behind an accepted gap in the logs sends its list the same way (`order/recall.rs`).

A claim with `for_s` was at first restored without its time, so it ended at once and the item was won again.

## Test

`disks-15` and `disks-91` in `tests/cases`, and the stories of `crates/sim/tests/bugs/logged_turns.rs`. A unit test tries every history of five steps, with any one lost and any of the later outcomes.

## Cost

A claim that had lost, and whose outcome is gone too, may hold its item until a release or checkout. An outcome behind a lost position cannot be kept, so its repeat gets `id_expired`.
