# Three answers made a session see what they did not show

Status: fixed, the first two from format 5 on.

## Who found it

Models that tested the libraries and the core.

## How it showed

Each time a later `remove` with `only_seen` deleted an add that its session was never shown.

| Case in `tests/cases` | The answer | Cause |
|---|---|---|
| `callers-04` | `stale_token` for the milk | Its token had seen the whole list, the eggs too |
| `callers-15` | A `brief` claim of the tea | The same |
| `core-01` | A repeated claim, at a replica that lacked its outcome | The leader's answer from its record came with its present list, and any answer with a list counted as seen |

## Fix

A token can hold [a vector for one item](../own-edits-as-spans.md#a-vector-that-is-stuck). `stale_token` gives those for the items that its edit takes from, and a brief outcome for the items whose quantities it tells.
A token keeps 32. If it drops one that it was shown, an edit of that item is refused rather than take too little.
Only an answer to the attempt that ran counts as seen.

## Test

Those cases, and `crates/lattice/tests/lattice/tokens.rs`.

## Cost

About 25 bytes of token for each such item, until the next read. A session that does not read gets one `stale_token` for each item that others have edited, where it got one for all.
