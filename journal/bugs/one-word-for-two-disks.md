# One word was taken for two disks

## How it showed

North's node was rolled back to a snapshot, and its seat moved to another node. The two other regions that knew of a claim died. The operator left the snapshot out, as the guide says,
and vouched for the new tenant, whose disk was sound. The item got a second winner.

## Cause

An heir that had the promises of a restarted tenant took a word for its own disk as one for that tenant's too. `trellis vouch` named only the heir.

## Fix

The last tenant needs a word of its own, and says with its promises whether it has had one. While its heir waits, `status` and `trellis vouch` name it like any other node that waits.
A last tenant that had rejoined, and has run ever since, needs none.

## Test

`a_word_for_an_heir_is_none_for_the_old_disk_of_the_last_tenant` in `crates/sim/tests/rules/restarting.rs`. Two stories in `bugs/moving.rs` now vouch for both nodes. The models do not have this rule.

## Cost

Whoever vouches node by node has one more to do, within ten seconds after the heir or at any time before. The promises are one byte longer.
