# A claim under another's id was told `won`

Status: open. The list stays right.

## How it showed

Found by a tester of the core. `shopper-122215` claimed milk under the id of `shopper-61250`'s claim. It got that claim's outcome, `won` with the holder `shopper-61250`, in place of `id_reused`.
Finding the two names took 122,000 tries.

## Cause

An outcome keeps 32 bits of a hash of its operation (`fingerprint` in `replica/src/object/history.rs`), and nothing else tells a repeat from a reused id.

## Fix

None has been tried yet.

## Test

`known_issue_a_reused_id_is_told_won_if_both_claims_have_one_fingerprint` in `crates/sim/tests/bugs/ids.rs`.

## Cost

None.
