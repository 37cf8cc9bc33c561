# Rust repeated a `remove` with the session's present token

Status: fixed.

## How it showed

Found in a test of the client libraries. A new session added milk 5, and its node died. `add tea` and `remove milk`, under stored ids, ended in Unknown. Bob added milk 2.
A new process repeated both from the errors' tokens, and Bob's milk was gone for good.

## Cause

The session had been shown no list, so its `remove` was limited to an empty token. The error's token writes that as nothing, and Rust read it back as no limit.
The repeat then went with `only_seen` and the session's token, which the add's answer had widened.

## Fix

A `remove` or `set` whose terms name no token goes with an empty one, as in Python and TypeScript. It takes its own writer's earlier edits.

## Test

`a_remove_whose_first_terms_name_no_list_is_not_repeated_with_the_sessions_token` in `crates/client/src/operation/tests.rs`.

## Cost

Rust now shares [the miss after a brief claim](remove-after-a-brief-claim.md) with the other two in such a repeat.
