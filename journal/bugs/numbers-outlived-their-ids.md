# A writer that counted from 1 again beside new ids lost an add

Status: fixed by the new lattice. A number beside an id names nothing and orders nothing. `edits-31` holds it. The rest of this page is about the old lattice.

## How it showed

Found in a test of edits. A client without a library used one `writer` for good, gave each edit an id, and counted from 1 in each session. It sent `add` as number 1 and `set 2` as number 2.
Ten minutes later it read the list and sent `add 5` as number 1. That was acknowledged, and the list kept showing 2. A `remove` or `set` likewise left what it had just read.

## Cause

Numbers beside an id are promised to last only as long as the id. But a row keeps its number while it stands, since a session's late `remove` finds its own adds by it, and an idle list keeps all its rows.
Between two edits of one writer the numbers alone decide which saw which.

## Fix

None. `587f6b8` took such an edit without its number, if another id had had that number or the id of a higher one was forgotten. A test then showed two worse bugs.

- A `remove` that was merely two minutes late looked the same, and took its own writer's later add for good. That client had broken no rule.
- A plain retry of an edit that had lost its number passed for [a replay by another writer](replayed-add-is-missed-by-a-set.md), and undid the edit.

Refusing with `id_reused` was weighed too. But the late edit's id belongs to no other request. The time in the id could tell the two apart where clocks are right, which has not been tried.

## Test

`edits-31-numbers-outlive-their-ids` in `tests/cases`, which is expected to fail.
`a_number_that_comes_after_a_higher_one_has_lost_its_id_takes_nothing_from_it` in `crates/lattice/tests/lattice/names.rs` guards against that fix.

## Cost

None.
