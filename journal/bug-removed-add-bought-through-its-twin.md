# A removed add was bought through its twin

Status: fixed for a session's own last eight edits. It is open for edits that the session only read, for its earlier ones, and for those with a `writer` that the removal does not give.

## How it showed

An add reached north, and its answer was lost. Its repeat was answered by east. The session then removed the item at west. North
and east were both cut off, and north returned first. A checkout at west bought the milk.

## Cause

The token covered east's copy by its dot. Nothing told west that north's copy was the same edit, until east's arrived too.
Edits with a `writer` and a `number`, as the libraries send them, never had this fault.

## Fix

A token carries the hashed ids of its session's last eight edits that have no writer (`OwnEdits`). A removal at a replica that is
behind its session keeps them in its row, and takes every copy with one of those ids.

## What cannot be fixed

North and east are cut off, and each takes some of *n* adds of milk. A session reads at east, and removes milk at west. North returns.

1. Add *x* was sent to both north and east. The session saw it, and it must be gone.
2. Add *x* was sent to north alone, and east took another in its place. The session never saw *x*, and it must stay.

West has the same rows from north in both, and hears of east only through the token. This holds for each of the *n* adds
by itself, so the token must tell 2^*n* histories apart, and no token of bounded size does. A session's own adds make the same
argument once they are more than a token holds, unless it numbers them.

West could refuse every checkout until east returns. But the brief has a majority go on ordering, and east may never return.
So the add stays, which is the safe side, and goes when the copies meet.

## Test

`tests/cases/edits-04-removed-edit-is-bought-through-its-twin`. In `crates/lattice/tests/lattice/histories.rs`, the sessions without a
writer now carry these ids, and `known_issue_an_add_that_a_session_only_read_is_bought_through_its_twin` shows the open part.
`known_issue_a_numbered_add_that_is_removed_without_its_writer_is_bought_through_its_twin` shows a session that numbers only some of its edits,
as the audit found. Tokens could carry those names too, but every library's token would grow for it. That has not been tried.

## Cost

The token of a session that edits without a writer grows by up to 86 characters. Such a removal's row grows by up to 66 bytes for a minute.
Earlier tokens stay valid. A request that is passed on to another node has a new field. Speed was not measured.
