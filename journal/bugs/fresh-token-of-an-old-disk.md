# A fresh token from an old disk was called too old

Status: fixed by the new lattice. `token_too_old` now depends on the number of edits that a token lacks, and the promise about its age is gone. `edits-32` holds the new one. The rest of this page is about the old lattice.

## How it showed

[The audit](../audits.md#the-runs-on-4531b48) found it. A node started behind a cut on a disk that was 80 s old. It gave out a token, and took a decrease with `only_seen` and that token.
Nine seconds later another node answered the repeat with `token_too_old`, which is allowed only after a minute. No quantity was wrong.

## Cause

A fold keeps a minute of edits apart, since every replica has had the older ones for that long. A disk that is put back has not, so its token covers only a part of a sum.

## Fix

None. Taking the edit anyway was tried, by leaving out the refusal in `lattice/src/bag/prepare.rs`. In each history below the token is from just after the first add, and a hundred adds of 1 follow.
What is due is what the same list shows if it is never summed.

| History | `only_seen` edit | Due | Shown |
|---|---|---|---|
| add 1000 | change -5 | 1095 | 1100 |
| add 1000 | remove | 100 | 1100 |
| add 5, add 5, change -5 | remove | 100 | 105 |
| add 5, change -5, add 5 | remove | 105 | 105 |

So an acknowledged edit takes nothing, and nobody is told. A cleverer rule could mend the first two rows, but not the last two: their summed lists are equal byte for byte, and so are their tokens.
Whatever a node takes, it is wrong in one of them. More detail in a sum [only moves that limit](edits-from-a-returning-disk.md#what-cannot-be-fixed).

| Weighed, and not built | |
|---|---|
| Sum later | A disk may be of any age. |
| Let the old disk refuse the first edit, or give no token | Behind a cut it cannot know that it is old, and a replica that is cut off must take edits. |
| Answer `unknown` for a young token | A token does not say when it was given out, so that takes a new format. The edit would still not be taken. |

A repeat is looked up before its token is judged. So it is refused only until the first copy has arrived, and the libraries report `unknown` for it if that copy may have been taken.

## Test

`tests/cases/edits-32-fresh-token-of-an-old-disk-is-too-old` is expected to fail.

## Cost

None.
