# A shard waited for a snapshot that its source could not finish

Status: fixed.

## How it showed

The simulator found it, with seed 10984 `--with log-holes` on `e58ce6f`: holes in all five logs and four stores were not repaired in a minute, though everything had a whole copy.
The shard had a leader, and committed nothing.

## Cause

Three replicas needed a snapshot, and all copied from the leader. Its store had lost an outcome of one list, so it could not send that list. No peer had the outcome yet, and none would before the next commit.
That commit needed one of the three. Another replica could have served them.

A source that brings nothing is left if the shard needs this replica for its majority. But that wait counted from the last question, and a source that answers every poll has the question put again and again.
The wait counted from the last progress only for a source with lost rows or with fragments, and the leader had neither.

## Fix

It counts from the last progress whenever the shard needs this replica for its majority (`should_leave_source` in `spread/catch_up.rs`).
As before, a source is left only for a well one, which goes on from the first unfinished key and gets twice as long.

## Test

`claims_that_wait_for_a_snapshot_do_not_wait_for_a_source_that_answers_only_polls` in `crates/sim/tests/catching_up.rs`. It drops the source's answers instead of rotting its outcome. The seed is clean with the fix.

## Cost

Such a replica may change sources sooner on a link that loses its answers. No format changed.
