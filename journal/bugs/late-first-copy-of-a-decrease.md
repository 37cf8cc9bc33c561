# The first copy of a decrease came last, and took a later add

Status: fixed by the new lattice. Every copy of a decrease takes only what its token covers. `edits-16` and `libraries-13` hold it. The rest of this page is about the old lattice.

## How it showed

A test of the client libraries found it, in all three. A list had milk 5. Ann's `change -1` was held up on its way to west, her library
repeated it at east behind a cut, and the call returned. Bob then removed the milk at west and added 1. The first copy arrived and took that.
Bob's claim got `absent`. If he checked out before the heal, his milk was on no receipt and no list.

## Cause

A decrease names the increases that its replica has when it arrives. The libraries judged only whether a copy *left* late,
and nodes refused a late copy only if it could count twice, which takes about a minute.

## Fix

A node refuses a decrease without `only_seen` that says when it was sent, and is over 2 s late (`node/src/worker/delays.rs`). A library that has
such a copy in doubt sends the repeat at once as before, but returns no sooner than 3 s after that copy left. The third second is for a replica that waits for the list.
So any copy that is taken is taken during the call.

| Weighed | Set aside because |
|---|---|
| Send every decrease with `only_seen`, as [a remove](late-first-copy.md) | It would no longer add up with concurrent changes: `5 ‖ (-3, +7)` would give 12. |
| Put off the repeat rather than the answer | It would then be late, and go with `only_seen`, after every crash of a node. |
| Let the node treat a late copy as `only_seen` | A wrong clock would then make decreases take too little, without a word. |

## What is open

A copy that does not say when it was sent looks like a new edit, so west must take it, [as it must a remove](late-first-copy.md#what-cannot-be-fixed).
The add returns when the copies meet, with two exceptions:

- A checkout has taken both it and the first copy.
- The repeat's replica had more edits of the item. Neither copy says which is the repeat, so the one that came after fewer edits counts, and that is then the late one.

A library cannot wait past its deadline, or for a copy that an earlier call sent. Nor can it see [a browser's own second copy](browser-resent-a-refused-claim.md), as a second test showed,
unless every decrease there waits for 3 s. The wait is also short by as much as the library has the node's clock wrong,
which is at most a round trip once it has heard that node. Until then Python and TypeScript go by the earliest clock of the other nodes.
They went by the device's at first, and the same test lost an add with a device that was 4 s ahead (`libraries-15-decrease-at-an-unheard-node`).

## An attempt to bring the add back after a checkout

A checkout leaves what the first copy of a *remove* hid. The same rule was built for a decrease, in `Tally::is_cleared`. A checkout left an add if a copy of a decrease
that it saw had used up all of that add, and another copy, which it did not see, named only adds that are removed. Each history starts with milk 5, and a repeat of `change -1` behind a cut.

| Then, at west | Due: receipt, next round | Without the rule | With it |
|---|---|---|---|
| remove; add 1; first copy; checkout | 0, 1 | 0, 0 | the 1 returns |
| remove; add 2; first copy; checkout | 1, 1 | 1, 0 | 1, 0 |
| add 1; first copy; checkout | 5, 0 | 5, 0 | 5, 0 |

It was not kept. It mends only an add that was used up exactly, and the lattice's specification, by which a checkout takes every edit that stands, rejects even that.
In the second history a part of the add is on the receipt, so leaving the add would count that part twice. But a row stands or is spent as a whole.
A remainder would need a new kind of row, which removals, decreases, sums and collections all know, and a rule for which copy counts that does not go by depth.
Nothing shows that this cannot be done. It is a redesign of how decreases are counted, and was not built.

## Test

`tests/cases/libraries-06-late-first-copy-of-a-decrease`, `edits-16-late-first-copy-of-a-decrease`, a unit test in `delays.rs`, and
`test_a_decrease_does_not_end_while_a_node_would_still_take_a_copy_that_is_in_doubt` in `clients/conformance/suite.py`. The variant `edits-16-…:unstamped` and `libraries-13-browser-resends-a-decrease` are expected to fail,
as is `known_issue_a_late_first_copy_of_a_decrease_counts_in_place_of_a_deeper_repeat`.

## Cost

A decrease that is under way when its connection breaks takes 3 s. One that spends over 2 s on its way or in a node's queue is refused once,
and sent again with `only_seen`. A call that is passed on says whether it was stamped, within version 6 between nodes. Not measured.
