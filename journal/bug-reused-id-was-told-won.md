# A claim under another's id was told `won`

Status: open. No fix is possible within the stored format of an outcome. The list stays right.

## How it showed

Found by a tester of the core. `shopper-122215` claimed milk under the id of `shopper-61250`'s claim. It got that claim's outcome, `won` with the holder `shopper-61250`, in place of `id_reused`.
Finding the two names took 122,000 tries.

## Cause

An outcome keeps 32 bits of a hash of its operation (`fingerprint` in `replica/src/object/history.rs`), and nothing else tells a repeat from a reused id.

## Fix

None. An attempt folded all 64 bits of the hash into the 32. The test below then passed, but only for its two names: any 32 bits are shared by some different operations, and as easily found.
It would also make a true repeat differ from an outcome that was stored before the upgrade.

A real fix keeps a long hash, or the operation itself, in each outcome. The field has a fixed width of four bytes in stores, backups and messages, so that takes a new format of each. It was not built.
A client that draws a new id for each operation, as the libraries do, never meets this.

## Test

`known_issue_a_reused_id_is_told_won_if_both_claims_have_one_fingerprint` in `crates/sim/tests/bugs/ids.rs`.

## Cost

None.
