# A few batches held up every node

Status: fixed. The steps over a long backlog are [another matter](../../docs/known-issues.md#too-little-cpu-or-memory).

## Who found it

A model testing the merges.

## How it showed

Three batches of 100 changes, each with 1,000 batches in `after`, took over 20 s at every replica. One resend that closed a ring of 500 rows froze its node. Neighbours got `unknown`.

## The cause

Each new row visited every row of every edit that it named, and searched its names each time. A ring sank by one place a round. Admission charged 5 ms for the first, since it priced `after` once for the request.

## The fix

- Places are [settled in linear time](../counting-by-one-rule.md). Puts and decreases no longer read the named batches that have nothing for them.
- Admission prices `after` for each part, in work and in stored bytes.
- The lattice counts the work of each edit. Every replica charges the excess to the list, and answers `overloaded` (`list_work`) while that has had over an eighth of the worker's time.
- Resends make at most 16 copies of one edit at a node.

| Request, on a busy machine | Before | After | Charged |
|---|---|---|---|
| 100 changes, naming 1,000 batches | 7 to 10 s | 68 ms | about 0.1 s |
| A resend that closes a ring of 400 rows | over 38 s | under 5 ms | nothing |
| The same of 100,000 rows | not tried | 0.53 s | 0.45 s |

## Tests

`merges-02`, also with `RING=1`. `tests/lattice/work.rs` bounds the counted work, and `host/dear_objects.rs` tests the share.

## What it costs

One edit can still take time in proportion to its item, once. A list may take 2 s of such work at once, since an honest outbox can. Beyond that it is refused for up to 30 s. A full batch with 1,000 ids costs a household 0.1 s of its allowance.
