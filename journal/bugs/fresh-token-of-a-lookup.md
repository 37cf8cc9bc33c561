# The fresh token of a lookup was called too old

Status: gone with [the first lattice](../edits-that-carry-their-meaning.md), since `token_too_old` no longer goes by a token's age. The rest is as it stood before.

## How it showed

Found in a test of the core. After a claim came 45 adds of milk. Fifty seconds later a session looked the claim up.
Its `only_seen` remove, 30 s after that and with the lookup's token, got `token_too_old`. With the token of a read it was taken.

## Cause

An answer from the record (`answer_from_record` in `replica/src/order/lookup.rs`, and `repeat` in `ask.rs`) has a token for the agreed edits only.
An edit may be summed a minute after every replica has it, however lately it was agreed. So such a token can be a minute behind when it is given.

## Fix

None. An attempt gave these answers a token for all that the replica has, as a read's is. Both tests below then passed.
But neither answer shows those edits. In a story, Bob added milk, Ann looked her claim up or repeated it, and then sent `remove` with `only_seen` and her latest token.
That took Bob's milk, which she had never been shown. Today it stays. A refusal that a read mends is the smaller harm.

Summing an edit only a minute after it was agreed would need no wider token. That was not built: it changes when every busy item is summed, and what it takes in memory until then.

## Test

`known_issue_the_fresh_token_of_a_lookup_is_too_old` and `known_issue_the_fresh_token_of_a_repeated_claim_is_too_old` in `crates/sim/tests/bugs/ids.rs`.

## Cost

None.
