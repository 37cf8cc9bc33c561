# The first copy of a remove came last, and took later adds for good

Status: fixed by the new lattice. `a_late_copy_takes_no_later_add_and_brings_nothing_back` has the story; the tests named below went with the old one.

## How it showed

A `remove` was held up on its way to west. Its repeat, with `only_seen`, was answered by east behind a cut. Bob then added
milk 2 at west, and the first copy arrived there and took it. The milk never came back.

## Cause

Each copy of a removal took all that it had seen. And a checkout took every agreed edit, also one that was not on its receipt.

## Fix

A removal with `only_seen` records what its replica had of the item. A copy without `only_seen` takes only what each such
twin had too, since only that is surely older than the twin's answer (`lattice/src/bag/late.rs`). A checkout leaves an edit that
such a copy hid from it, so the edit shows in the next round. A collection notes that in the edit's row, and then forgets the removal as usual.

## What cannot be fixed

West gets the same requests and messages at the same times in these two histories, since east is cut off:

1. Ann's `remove` is slow. She repeats it at east and is answered. Bob adds. The first copy reaches west.
2. Ann's `remove` is slow. She waits. Bob adds. The first copy reaches west.

In the second, west must take the edit and with it Bob's add, which it has seen. So it does in the first, and a read, claim or
checkout there lacks the add until east is heard.

Nor can the replicas tell afterwards whether Bob added just before east's answer or just after, since no merge looks at a clock.
So an add that the repeat's replica lacked returns in both cases. A client avoids all this by sending `only_seen` with the first copy too.

## Test

`tests/cases/edits-03-first-copy-of-a-remove-comes-last`. In `crates/lattice/tests/lattice/histories.rs`: the stories with `first`,
`so_do_those_in_which_the_first_copy_of_a_removal_comes_last`, and for the open part
`known_issue_a_late_first_copy_hides_an_add_until_it_meets_its_repeat`.

The lattice's specification and oracle state the new rule. `trellis check` now demands such an add in the final reads, and
lets an edit return only if a removal with both kinds of copy may have taken it.

## Cost

An edit that a session saw removed [can return](repeat-brings-back-what-was-removed.md), as above. A removal with `only_seen` takes 2 bytes more for a minute, and about 4 for each
origin in which its replica was ahead of its token. Rows have a new form; those that are stored already keep their meaning. Speed was not measured.
