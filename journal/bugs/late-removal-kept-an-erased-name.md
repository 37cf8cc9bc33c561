# A late copy from a given-up disk kept erased text

Status: fixed where the copy cannot count. Otherwise it is [a known issue](../../README.md#known-issues). It was first written down as a limit, which weakened the promise of an erase. Suspected by reading, and then tested.

**How it showed.** A list was erased, and its masks were collected. A disk that no collection had waited for then brought second copies of erased edits.

| The copy | Before | Now |
|---|---|---|
| Has a `writer`, or is the very copy that was erased | Spent or not merged, and the text goes | The same |
| A `remove` or `unset`, alone or with the edit that it took | Its text stayed, and nothing showed that | Collected at once, and the store is purged |
| An add, `set` or `put` without a `writer` | The item is disputed, and the text stays | The same |

**Cause.** [Only a copy that was stored as spent](late-copy-kept-erased-text.md) asked for a collection. An id without a writer is not remembered exactly, so its copy is not spent, and a few rows are too little garbage.

**Fix.** Every row that may be a copy of a forgotten edit asks for one.

**What stays.** In the last case the list cannot tell the copy from an acknowledged edit that only that disk has: both leave the same bytes. To drop it could lose that edit.
To remember each erased id exactly would not do either, since a row that was old at the erase no longer has its id's time, and ids are kept for only 30 days.

**Tests.** `erased.rs`.
