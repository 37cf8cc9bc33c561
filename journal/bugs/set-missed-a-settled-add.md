# A `set` left an add that its own session had settled

Status: fixed

## How it showed

A test of the client libraries found it, in all three. A session settled another process's `add milk 5` under that call's id, while a claim of its own was under way.
The add was answered, and then the claim. `set milk 3` under a stored id then left 8.

## Cause

A repeated `remove` or `set` takes its own writer's edits, and the lists that its session was shown. The add had another writer, so the session
[dropped those lists](repeat-elsewhere-misses-own-add.md) and went by its whole token. The claim's list, which was older than the add, then took that token's place.

## Fix

A list that was asked for before such an edit was answered is remembered together with the token that covers the edit.

## Test

`tests/cases/libraries-08-set-misses-a-settled-add`, and a unit test of the session's past in each library.

## Cost

None to speak of.
