# A fresh token from an old disk was called too old

Status: open. No fix has been built.

## How it showed

[The audit](../docs/audit.md#the-runs-on-4531b48) found it. A node started behind a cut on a disk that was 80 s old. It gave out a token, and took a decrease with `only_seen` and that token.
Nine seconds later another node answered the repeat with `token_too_old`, which is allowed only after a minute. No quantity was wrong.

## Cause

By reading: a fold keeps a minute of edits apart, since every replica has had the older ones for that long. A disk that is put back has not, so its token covers only a part of a sum.

## Fix

None. The sum no longer says what that part was. To take the edit anyway would be a guess, and the old disk cannot know its age behind a cut.

## Test

`tests/cases/edits-32-fresh-token-of-an-old-disk-is-too-old` is expected to fail.

## Cost

None.
