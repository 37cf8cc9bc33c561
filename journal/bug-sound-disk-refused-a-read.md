# A sound disk refused a read after restarts

Status: open, and not traced.

## How it showed

The simulator found it, with seed 6039507 on `823a3cc`. One node had lost its store, and all five later restarted. A node whose disk was never harmed, and which had no majority, answered `behind` to a read without a token.

## Cause

Not known. It resembles [an heir's refusals](bug-restarted-heir-refused-reads.md), but no seat moved.

## Fix

None was tried.

## Test

`known_issue_a_sound_disk_refuses_a_read_after_restarts_beside_a_lost_store` replays the seed. It has no story yet.

## Cost

None.
