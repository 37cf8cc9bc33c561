# A removed add was bought through its twin

Status: fixed. For edits that a token has no room to name, see [the sequel](full-token-let-a-removed-add-be-bought.md).

## How it showed

An add reached north, and its answer was lost. Its repeat was answered by east. The session then removed the item at west. North
and east were both cut off, and north returned first. A checkout at west bought the milk. The same happened if another session read
the add at east and removed it, or if the add had a `writer` and the removal had none.

## Cause

The token covered east's copy by its dot. Nothing told west that north's copy was the same edit, until east's arrived too.

## Fix

A token also *names* edits, by a hash of the id or number, the item and the amount (`lattice/src/named_edits.rs`):

- the session's own last 8;
- the 24 newest that it covers, leaving out those that every replica is known to have (`bag/newest.rs`). A removal's replica has
  those itself, so it knows their twins. A replica that has all that the session saw chooses these names afresh. One that is behind keeps them.

A removal at a replica that is behind its session keeps its item's names in its row, and takes every copy of those edits.

## What cannot be fixed

North and east are cut off, and each takes some of *n* adds of milk. A session reads at east, and removes milk at west. North returns.

1. Add *x* was sent to both north and east. The session saw it, and it must be gone.
2. Add *x* was sent to north alone, and east took another in its place. The session never saw *x*, and it must stay.

West has the same rows from north in both, and hears of east only through the token. This holds for each of the *n* adds
by itself, so the token must tell 2^*n* histories apart, and no token of bounded size does.

West does know that it holds a removal which saw edits that it lacks. That does not help a checkout:

- *Fetching* adds nothing. A checkout already gathers the edits of every replica in reach, and then the copies meet. Only `sync: session` does not.
- *Refusing* is what the removal's own session gets (`session_unreachable`). For other sessions it would let one cut-off region
  stop a majority from ordering that list, perhaps for good, though twins are rare and history 2 is the usual one.
- *Leaving the doubtful adds for the next round* would, in history 2, keep an acknowledged add off the receipt.

So the add stays, which is the safe side, and goes when the copies meet. The same holds at a replica whose disk has gone back, for
an edit that all were known to have.

## Test

`tests/cases/edits-04-removed-edit-is-bought-through-its-twin`, also with `:read` and `:numbered`. In `crates/lattice/tests/lattice`:
`an_add_that_a_session_only_read_is_not_bought_through_its_twin`, `a_numbered_add_that_is_removed_without_its_writer_is_not_bought_through_its_twin`,
and the last tests of `names.rs`. The sessions of the random histories carry these names too.
`known_issue_an_add_that_no_token_has_room_to_name_shows_through_its_twin` shows the open part, with one edit more than a token holds.

In one run each of `tests/audit/run --profile cuts --seed 61 --seconds 150`, `copies_go_together` was broken 8 times when tokens named only
their own edits, and once with the newest too. That one was not traced.

## Cost

A token grows by 11 characters for each name: up to 87 for a session that edits, and up to 343 on a list that is busy, or while a region is away.
The tokens of 32 concurrent answers could then make a URL of 13 KB, which proxies refuse. So the Python and TypeScript libraries have a node join them
beyond 6,000 characters (`tests/test_past.py`, `test/tokens.mjs`).
Such a removal's row grows by 8 bytes for each name of its item, for a minute. An answer about a list with edits that some replica may lack
looks at that list's rows once more. A list over 4 KiB keeps its newest edits apart instead, at under 1 KiB for each origin. Speed was not measured.
Tokens of `861fd06` stay valid. A request that is passed on to another node has a new field.
