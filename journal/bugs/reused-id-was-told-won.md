# A claim under another's id was told `won`

Status: fixed.

## How it showed

Found in a test of the core. `shopper-122215` claimed milk under the id of `shopper-61250`'s claim. It got that claim's outcome, `won` with the holder `shopper-61250`, in place of `id_reused`.
Finding the two names took 122,000 tries.

## Cause

An outcome keeps 32 bits of a hash of its operation (`fingerprint` in `replica/src/object/history.rs`), and nothing else tells a repeat from a reused id.

## Fix

An attempt folded all 64 bits of the hash into the 32. The test then passed, but only for its two names: any 32 bits collide as easily.
To keep the whole operation would be exact, but as long as its names. An outcome now keeps 128 bits of SHA-256 (`object/fingerprint.rs`), since callers choose the names.
One from before the upgrade keeps its bytes and is compared by the old hash, so its true repeat still matches.

## Test

`a_reused_id_is_refused_though_both_claims_have_one_short_fingerprint` in `crates/sim/tests/bugs/ids.rs`.

## Cost

13 bytes for each outcome, and one SHA-256 of each operation at each replica. The time was not measured.
