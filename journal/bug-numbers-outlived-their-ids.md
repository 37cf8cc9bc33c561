# A writer that counted from 1 again beside new ids lost an add

Status: fixed wherever the replica can tell. Elsewhere no fix exists, and a client must draw a new `writer` whenever it counts from 1.

## How it showed

Found by a tester of edits. A client without a library used one `writer` for good, gave each edit an id, and counted from 1 in each session. It sent `add` as number 1 and `set 2` as number 2.
Ten minutes later it read the list and sent `add 5` as number 1. That was acknowledged, and the list kept showing 2. A `remove` or `set` likewise left what it had just read.

## Cause

Numbers beside an id are promised to last only as long as the id. But a row keeps its number while it stands, since a session's late `remove` finds its own adds by it, and an idle list keeps all its rows.
Between two edits of one writer the numbers alone decide which saw which.

## Fix

The replica takes such an edit without its number, so that it comes after what it saw, like any other (`has_outlived_its_number` in `bag/prepare.rs`). It does so if the number would put it before a row
of its item, and either another id has had that number or the id of a higher one is forgotten. A lower number that is merely late keeps its place.

Refusing with `id_reused` was weighed. But a first copy that is over a minute late looks the same, and its id belongs to no other request.

A replica that lacks the earlier session's edit of that number, and has forgotten no id of a higher one, sees just what it would if the number were late. The edit then keeps its number, and may still be undone.

## Test

`a_writer_that_counts_from_one_again_…` and `a_lower_number_that_is_only_late_keeps_its_place` in `crates/lattice/tests/lattice/names.rs`. `edits-31-numbers-outlive-their-ids` in `tests/cases`.

## Cost

An edit with an id and a number reads its item's names once more, if the list is small. An edit that arrives after its writer's later one has lost its id is no longer ordered before that one; the libraries send none so late.
