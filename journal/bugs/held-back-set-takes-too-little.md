# A `set` that a library had held back took too little when it was repeated

Status: fixed by [sealed edits and named clusters](../sealed-edits-in-libraries.md). The rest is as it stood before.

## How it showed

An attack on those fixes found both forms. Milk was 5, and an acknowledged `set milk 3` should have left 3.

- An add of 2 ended in Unknown, and the process died with the `set` stored. Its heir settled the add, and [would not send the `set`](settled-edit-widened-a-remove.md). Repeated from its stored token, as the error advises, it left 5.
- The `set` was held back after a replayed claim, and [its error's token was empty](token-of-an-unsent-edit.md). A process started from that, added bread, and repeated it. It left 8. Rust had always done so.

## Cause

A stored id does not say what its session had seen when the edit was made. The stored token lacks the add that was still in doubt. And after an empty token, a session that has made an edit limits a removal to its own edits.

## Fix

None. The session's present token would take enough, and is what was used before. It also takes what others have added since. In the first form, nothing that the process has tells the two apart.
For the second, a mark in the error's token could keep the edit from being sent. That was not tried.

## Test

`tests/cases/libraries-25-held-back-set-takes-too-little`, also with `EMPTY=1`. Both are expected to fail.

## Cost

Nothing was changed, so none.
