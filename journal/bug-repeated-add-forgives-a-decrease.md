# A repeated add can forgive a part of a later decrease

Status: open.

## How it showed

`HISTORIES=1000` made `changes_add_up_if_the_order_in_which_they_were_made_stays_at_or_above_zero` fail for one history, on `57ba3db` too.
Every change in it was sent to several replicas, none said `only_seen`, and the item showed 1 where 0 was due.
A search then found histories of about ten changes that end 1 too high, some on any item and some only on [a long one](bug-one-item-freezes-nodes.md).
Changes must add up if any causal order of them stays at or above zero, and here the order in which they were made does.

## Cause

From reading those histories: an add is sent again to a replica that lacks it, but has a decrease which was made later. That copy has
then seen the decrease. If it is the copy that counts, the decrease comes before the add, finds too little, and stops at zero.
The tests' specification lets any one copy count, so only a test that knows the true order of the requests can tell.

## Fix

None. One was tried: in `Scene::is_after`, an increase comes after only what all its copies saw. It cured the first test, and made such
histories of short items far rarer, but a search still found about one in 500. It did not cure the second test.

It also broke two things. The running sums of `bag/sum.rs` then differ from the literal rule in both of their unit tests, so replicas could differ.
And with `HISTORIES=40000`, `so_do_those_in_which_the_first_copy_of_a_removal_comes_last` fails. Neither was traced.
Any cure changes quantities, and so [the outcomes that a node replays](bug-upgrade-changes-an-outcome.md).

## Test

`known_issue_a_repeated_add_can_forgive_a_part_of_a_later_decrease` and
`known_issue_it_can_on_a_long_item_where_it_does_not_on_a_short_one` in `crates/lattice/tests/lattice/long_promises.rs`.

## Cost

None yet.
