# A sound disk refused a read after restarts

Status: open.

## How it showed

The simulator found it, with seed 6039507 on `823a3cc`. One node had lost its store, and all five later restarted. A node whose disk was never harmed, and which had no majority, answered `behind` to a read without a token.

## Cause

The node was a founder behind a bad link. It had copied the shard's lists, but its Raft log had never caught up, so it had not been a full member.
A disk that was emptied and then refilled looks the same, and may lack a claim that it once showed if its source had a hole in its log. So such a replica
refuses reads that it cannot verify, once it has heard of a damaged log (`may_have_shown_more` in `spread/read.rs`). [An heir's refusals](bug-restarted-heir-refused-reads.md) have the same cause.

## Fix

None was tried.

## Test

`known_issue_a_sound_disk_refuses_a_read_after_restarts_beside_a_lost_store` in `crates/sim/tests/bugs/disks.rs`.

## Cost

None.
