# Two harmed disks can stop a shard that has lost nothing

Status: open. It is the price of [allowing for an old disk beside harmed ones](bug-held-claim-in-every-hole.md).

## How it showed

A leader logs an entry that reaches nobody, and a hole takes it. A second disk is emptied or damaged, and a third node restarts. With all five
connected, the shard answers `no_majority` until `accept-loss`. On `23ca281` it went on. Random stories that aim at this found it in about one of forty with two harmed disks.

## Cause

The answers are the same as if the entry had been committed by those three, and the third were on an old disk that shows no sign of it.
Going on would then give an item a second winner.

## Fix

None can do without the operator, since the two histories cannot be told apart.

## Test

`known_issue_a_shard_goes_on_though_a_hole_and_an_empty_disk_meet_an_entry_that_was_never_committed` and
`accept_loss_ends_the_wait_for_an_entry_that_was_never_committed`, in `crates/sim/tests/bugs/logs.rs`.

## Cost

The shard orders nothing until the operator acts. In 900 random stories with one or two harmed disks, every answered claim still stood at the end, also where `accept-loss` was given.
