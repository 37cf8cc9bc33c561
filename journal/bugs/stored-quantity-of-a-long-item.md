# A replica kept the quantity that an earlier build had stored for a long item

Status: fixed.

## How it showed

By reading the code, when the rule for [long items](one-item-freezes-nodes.md) was changed. No cluster was seen to show it.

## Cause

An item's quantity is stored beside its rows, and was trusted. Builds can differ in what they make of a long item that raced near zero.
After an upgrade, a replica showed the old quantity until the item's next edit or collection, and one that had counted it since showed the new.
A claim could so have another outcome at each.

## Fix

A tall pile is counted whenever it is read. That count now replaces the stored one (`Shelf::correct_tall_summaries`).

## Test

`a_long_item_is_counted_anew_if_an_earlier_build_stored_another_quantity` in `crates/lattice/tests/lattice/long_pasts.rs`.

## Cost

No format changes, and one lookup for each tall pile that is read. Such an item's quantity can move once at an upgrade.
An entry that a replica takes from its log after the upgrade is still counted by the new rule, though another may have taken it under the old.
That [can change an outcome](upgrade-changes-an-outcome.md).
