# The fresh token of a lookup was called too old

Status: open. An edit is refused, and no list is wrong.

## How it showed

Found by a tester of the core. After a claim came 45 adds of milk. Fifty seconds later a session looked the claim up.
Its `only_seen` remove, 30 s after that and with the lookup's token, got `token_too_old`. With the token of a read it was taken.

## Cause

An answer from the record (`answer_from_record` in `replica/src/order/lookup.rs`, and `repeat` in `ask.rs`) has a token for the agreed edits only.
An edit may be summed a minute after every replica has it, however lately it was agreed. So such a token can be a minute behind when it is given.

## Fix

None has been tried yet.

## Test

`known_issue_the_fresh_token_of_a_lookup_is_too_old` and `known_issue_the_fresh_token_of_a_repeated_claim_is_too_old` in `crates/sim/tests/bugs/ids.rs`.

## Cost

None.
