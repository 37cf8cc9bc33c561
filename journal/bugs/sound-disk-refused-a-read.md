# A sound disk refused a read after restarts

Status: fixed.

## How it showed

The simulator found it, with seed 6039507 on `823a3cc`. One node had lost its store, and all five later restarted. A node whose disk was never harmed, and which had no majority, answered `behind` to a read without a token.

## Cause

The node was a founder behind a bad link. It had copied the shard's lists, but its Raft log had never caught up, so it had not been a full member.
A disk that was emptied and then refilled looks the same, and may lack a claim that it once showed if its source had a hole in its log. So such a replica
refused reads that it could not verify, once it had heard of a damaged log (`may_have_shown_more` in `spread/read.rs`). [An heir's refusals](restarted-heir-refused-reads.md) have the same cause.

## Fix

A disk that is known not to have been emptied answers `unverified`, as a full member's does (`has_all_it_showed` in `life/rejoin.rs`). The signs for that were there already.
A founder's folder, or a restore's, says that the cluster began on it, and the map names the files that a seat passed to. Besides, the log must have no hole, and no life of the node on another disk may be known.

Only this one refusal changes. What counts as verified, and what the replica tells its peers, is as before. The same disk, had it started out of the damaged peer's reach, would have answered `unverified` too.

## What is open

A node that has restarted, rejoined and restarted again, all before its Raft log first caught up, used to forget that all its lives ran on one disk. Format 4 stores that (`first_disk_of`). A refilled folder still refuses, as it must, and so does a copy of an heir's. By reading, a copy of a founder's folder answers as a snapshot would.

It would do to ask only for the folder's sign. But that stays if just `log` and `store` are deleted, and such a disk could then show a list without a claim that it had shown before. So that was not built.

## Test

In `crates/sim/tests/bugs/disks.rs`, `a_sound_founder_that_restarts_beside_a_lost_store_shows_its_copy` fails without the fix. `a_refilled_disk_beside_a_lost_store_shows_no_unverified_list` keeps the refusal that is meant, and
`a_sound_founder_that_restarts_twice_beside_a_lost_store_shows_its_copy` needs the stored note. `only_the_disk_that_a_seat_began_on_has_all_it_showed` tries each sign.
With the fix, seed 6039507 ran as before up to its refused reads, and was clean.

## Cost

A snapshot of such a disk has the same signs. If one is put back, and no peer in reach knows better, it now shows its old lists as `unverified` where it refused. Any other old disk does that too, and a token still holds. No format changes.
