# A region with an empty or old disk counted as heard, though its edit was only at an unheard peer

Status: fixed.

## How it showed

Found by a tester of ordered operations. West acknowledged an add while it reached only central, which copied it. West's disk was then emptied, or replaced by a snapshot,
and it rejoined through the other three while central stayed cut off. A claim got `absent` with `unheard: ["central"]`. The add was not lost: it showed everywhere after the heal.

## Cause

A witness was taken to speak for all that its region had ever acknowledged. After a start it speaks only for what its disk has.

## Fix

A claim that does not hear a region also names each region that has not yet checked its past with that one (`life/earlier_edits.rs`). A seat has checked with a peer once that peer
has reported its progress since the seat's latest start, and the seat, or the replica that asks, has all the edits of ended lives in that report. The asker applies the rule to the regions that
it leaves out of the offer, and the leader to the witnesses that turn out late.

| Tried or weighed | |
|---|---|
| Name a region until it has checked with all, whoever is heard | Tried. Claims that heard all five regions named some after a restart, and all five after holes in logs. |
| Name it only if its disk is empty or shows a sign of being old | That leaves the bug for a snapshot from just before the add. The node and the three in reach are then in exactly the state of a plain restart. |

## Test

`a_region_is_unheard_while_the_edit_that_its_disk_has_lost_…` and `so_it_is_if_that_peer_is_a_witness_that_fails_to_report` in `crates/sim/tests/bugs/disks.rs`.
`order-11-emptied-region-counts-as-heard` in `tests/cases`, also with `OLD=1`. The audit still does not demand a harmed region's edits of a claim that names any region.

## Cost

A region that restarts, or whose shard moves, **while another region is away** is named beside that one until it returns, though its disk may be sound. After a restart of all four, all five are named.
The claim still waits for those regions and sees their edits. A region that restarted before the other went away is not named, and an `unheard` that was empty stays so,
except that a repeat of a claim from its node's first moments may name that node's region.
Eight stories had such a restart or move, and now expect the longer list. One more byte in a report of progress, in wire version 7. No stored format changed.
