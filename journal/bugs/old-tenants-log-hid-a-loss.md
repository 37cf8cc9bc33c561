# A log from an earlier tenancy hid the loss of a majority

## How it showed

Of three regions, two lost the disks that had Ann's claims. One seat then went back to a node that had held it long before. The shards ordered again
with no `accept-loss`, and 20 of 32 items got a second winner (`members-13`).

## Cause

A shard waits for the operator if a majority of its disks are empty, and any Raft log made a disk not empty. The returning node still had the log of its earlier tenancy.

## Fix

A log counts only if it was founded, restored or inherited in the present tenancy. An heir notes that on its disk, once it has the whole log of a last tenant that was a full member.

A sibling: an empty disk that had rejoined counted as sound before it had its log. If the other two copies were then lost, it lowered its bar and the shard went on.
It now counts as empty while no log meets its bar.

That first made two new bugs. A tenant that had lost its checkpoint took its tenancy for a new one, so its own log counted for nothing, and three of them stopped the shard.
It now keeps what it knows of its damage, if the map says that its move is over. And a tenant that had left and then restarted could not say
whose log it had, so its heir counted as empty. It now notes that when it leaves.

Those let a log with a hole pass for sound once an heir had it, since the heir knew nothing of the hole. Beside two empty disks, the claim
in the hole got a second winner. Such a log now counts for the heir only if its fragments include the last entry that it ever had.

## Test

`a_log_from_an_earlier_tenancy_…`, `three_new_tenants_…` and `an_heir_counts_by_the_log_…` in `crates/sim/tests/bugs/moving.rs`, `an_empty_disk_that_has_rejoined_…` in `crates/sim/tests/rules/rejoining.rs`, and the case.
For holes, `a_log_that_has_lost_its_last_claim_…` and the story after it in `moving.rs`.

## Cost

Such shards now wait for `accept-loss`. An heir whose last tenant had itself not settled, or had a hole in its log with no fragment of its last entry, counts as empty too, which matters only beside enough other empty disks to make a majority.
