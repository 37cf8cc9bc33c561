# A lost list that turned up was still reported as lost

## How it showed

Rot took a new list at its only node, which reported the loss. The list's edit was still on its way, and reached all five
replicas. They went on reporting the loss, which invites a needless `accept-loss`, and none counted as settled.

## Cause

The record of losses noted that the edit was found, but only an operator's word ended the note that its list was lost.

## Fix

That note also ends once an edit has been found of each list that it stands for. The node with the hole then asks its
peers for names again, and closes it.

## Test

`a_lost_list_that_turns_up_needs_no_operator` in `crates/sim/tests/bugs/holes.rs`, and
`orphans_need_no_operator_once_all_have_turned_up` in `crates/replica/src/repair/losses.rs`.

## Cost

Until it has fetched the found edit, a replica may show the list as empty to a read without a token, as it may any
list whose first edit is on its way. No format changes.
