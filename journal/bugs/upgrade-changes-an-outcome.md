# An upgrade can change the outcome of a claim or checkout of a long item

Status: it concerns only upgrades between builds of [the first lattice](../lattice.md), up to `e3f7f27`. [The upgrade's first step](../../docs/upgrading.md) allows for it. The rest is as it stood before.

## How it showed

Five nodes ran `57ba3db`. An item took 700 changes that raced below zero, and then a late decrease with `only_seen` of all that it showed.
That build [left 10](one-item-freezes-nodes.md), where none should be left. A checkout bought those 10, and two seconds later the nodes were stopped and upgraded.

Four nodes then answered a repeat of the checkout with an empty receipt, and the fifth with the 10. `trellis status --verify` named
the list, and nothing repaired it. In two runs with a claim, `won` became `absent` at every node.
An upgrade from `861fd06` to `57ba3db` does the same the other way round: an empty receipt gained the 10 at three nodes.

A test of the operator's tools showed that the rest below is not always enough. An item had 1,200 numbered changes, with gaps in the numbers, which keep edits unsummed for 30 days.
After a rest of 200 s, an upgrade from `57ba3db` took it from 189 to 191 at all replicas, and so did a restore. That was 1 of 20 such random lists. Without the gaps it stayed.

## Cause

The log has the operations, and not their outcomes. A node works out anew those since its last checkpoint, which may be 30 s old, and
those that it missed while it was away. Nothing says which build first answered them, and the three builds count some long items differently.
By reading, the same holds for a logged collection, whose sum could then differ between replicas. That was not tried.

## Fix

None. It is avoided if every node has stored all its outcomes before it stops: see [the steps](../../docs/operating.md#upgrade).
With all nodes up and a rest of 45 s, or of three minutes, the receipt stayed as it was. The longer rest also lets the collections end.

| Weighed | Set aside because |
|---|---|
| Go back to the rule of `57ba3db` | It miscounts more items, at any time, and this needs one of those and an upgrade. In this history the present rule agrees with `861fd06`, so upgrades from that build would get the bug instead. |
| Mark new rows, and count the others by the old rule | It needs a new format, and the rows of the two earlier builds cannot be told apart. |
| Make a checkpoint when a node is asked to stop | It is the earlier build that would have to. Nor would it help a node that was away. |

## Test

`known_issue_an_upgrade_can_change_the_outcome_of_a_logged_checkout_of_a_long_item` in `crates/lattice/tests/lattice/long_promises.rs`.
It takes the same history, and compares the receipt with the one that `57ba3db` gave.

## Cost

None yet.
