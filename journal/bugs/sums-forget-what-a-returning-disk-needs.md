# A sum forgets a decrease or a `set` that a returning disk's edit needs

Status: fixed by the new lattice. `the_edits_of_a_disk_that_was_given_up_count_rightly_when_it_returns` has the story; the tests named below went with the old one.

## How it showed

Found in a test of the core. East took edits behind a cut, and then ran without its volume and was refilled. Others added 1 sixty times. Ninety seconds later east got its real folder back.

- A session had added 10 at east, and taken 9 away at west with its token. 61 was due, and every replica showed 70.
- East had set 5 while west set 3. 65 was due, and every replica showed 68.

If east simply stays down, nothing is summed, and both are right.

## Cause

Collections do not wait for [a disk that nobody expects](edits-from-a-returning-disk.md).

- Only a removal is kept for an edit that it saw and that has yet to arrive (`Pass::awaited` in `lattice/src/bag/forget.rs`). The decrease had nothing to take from, and was summed as nothing.
- A sum does not say that a part of it is a `set`, so the returning one has no rival.

## Fix

None.

**The decrease.** An attempt kept such a decrease just as a removal is kept. Its test then passed, and so did the lattice's other integration tests. No simulator seeds were run on it.
But if the add is really lost, as it nearly always is, the item is never summed again, even after a `remove`: with 2,000 later adds a list took 8,082 bytes instead of 182.
It also changes what a logged collection does, so replicas that take one entry before and after an upgrade could differ. A safe fix must name the new rule in the entry, which is a new format.

**The `set`.** No rule can mend this with today's sums. A `set` to 3 and a `change` by 3, each with 60 adds after it, leave the same bytes, and 65 is due for one and 68 for the other.
An attempt left every `set` out of sums. Its test then passed, but ten tests in `histories.rs` failed, and those that were looked at had rows left at rest. It too changes what a logged collection does.
A sum that stores its largest `set` would be a new format, and was not built.

## Test

`known_issue_a_decrease_is_summed_away_before_its_add_returns` and `known_issue_a_returning_set_is_added_to_a_concurrent_one_that_was_summed` in `crates/lattice/tests/lattice/stale.rs`.

## Cost

None.
