# A token forgot what `stale_token` had told it, and a batch pushed a claim's item out

Status: fixed. Both were found by a model testing the bounds of edits and tokens.

## How it showed

- A decrease was sent again under `error.token`, and took from another's add. The session then edited 33 other items twice. Its next decrease of that item was acknowledged, and took nothing.
- After one `brief` claim and two batches over 40 other items, the `remove` of the claimed item got `token_too_old`.

## Cause

A token keeps a vector for each of up to 32 items. Some only restate the session's own edits, and can be dropped at no loss. Others hold what an answer has told.
`stale_token` marked its vectors as the first kind, so they were dropped without being blurred. Both kinds also shared one room, in which a batch's own vectors were protected.

## Fix

Each vector has a `Source`, and each source has its own room (`crates/lattice/src/token/own.rs`). Before format 7, claims and `stale_token` share one. Whatever leaves a token is a `#[must_use] Dropped`, which only `blur` takes.
From format 6 on, the token of `stale_token` also lists the items that it blurs, so no other item's edit is refused for them.

## Test

`what_stale_token_has_told_is_taken_or_refused_but_never_forgotten` and `no_batch_pushes_what_a_claim_has_told_out_of_a_token` in the lattice's tests. `tests/cases/tokens-01` and `tokens-02`.
Under `scripts/test-tiny-bounds`, random histories cross each of a token's bounds, and demand that no answer or join forgets what `stale_token` has told.

## Cost

A session that never reads can hold 32 vectors of each source, where it held 32 in all. One takes 10 bytes, and about 4 for each origin.
After `stale_token` for over 32 items without a read, an edit that depends on the oldest is refused. It used to take too little.
