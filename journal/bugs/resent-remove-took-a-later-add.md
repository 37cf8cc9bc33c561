# A resent remove took its own session's later add

Status: fixed. A token of format 4 cannot tell what the edit had seen, so such a resend gets `unknown`. That is recognised by the first answer's frontier, since the token may have dropped the name (`tests/cases/afterfix-21`).

## Who found it

A model that tested the core through HTTP.

## How it showed

Behind a cut, Ann removes the milk and adds 3. She resends both at the majority, each with `answered` and her latest token. No milk was left anywhere.

## Cause

`answered` turned off the guard against a repeat under a newer token, and the copy was bound to that token.

## Fix

If the token is from after the first answer, the copy is bound to that answer's token, less the edit itself. If `answered` is a join, or of format 4, nobody knows what the edit had seen, and the answer is `unknown`.

The first form of that lost the new copies of earlier resent edits, once the first answer no longer named them. A model that tried to break the fix found it. The copy now also names each row that the sent token covers, if it is below the first answer's clock and fits its filter of unnamed ids (`tests/cases/afterfix-20`). And an answer keeps the vectors of all its batch's items, where it kept 32 (`afterfix-23`).

## Test

`tests/cases/core-04-resent-remove-takes-a-later-add`, and `an_edit_that_is_resent_under_a_later_token_takes_no_later_edit` in `crates/lattice/tests/lattice/tokens.rs`.

## Cost

One bit in a token.
