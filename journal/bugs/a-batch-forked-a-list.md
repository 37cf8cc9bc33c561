# A batch forked a list, and two shoppers won one item

Status: fixed. Batches that a build of format 4 has stored are mended once the cluster is finalised.

## Who found it

A model testing the merges.

## How it showed

With the same edits, east showed milk 1 and west none. Ann's claim at east and Bob's at west were both `won`. It took a cut, an item with over 32 rows, an edit with `after`, and one of two batches:

| Case | Batch |
|---|---|
| `merges-01` | `add 1, change by 0` |
| `merges-03` | `change -1, add 1`, resent with `answered` under the session's latest token |

In a short item the first did not fork, but all replicas counted its add before older decreases.

## The cause

Both batches were stored with their parts out of order. The change by 0 lay at place 0. The resent decrease lay at the token's clock, above its own batch's add.
The rule pulls a batch's earlier parts below its later ones, but only ran if some row held another down. A long item applied it only to rows that came after such a row. So its tally depended on the order of arrival, and the tally decides claims.

No test saw it, because the generators sent only what the libraries send.

## The fix

- No copy is stored out of order. A change by 0 behind an increase gets no row, and a resent decrease goes no higher than its first answer's base.
- Short and long items are [ordered by one routine](../counting-by-one-rule.md).
- An entry of format 5 mends the copies that are stored already, and each node logs `mended` with the list's name. Until then new nodes count them as old ones do.

## Lists that had already forked

We forked a list on the old build, let two shoppers win, and upgraded its nodes, once by kills and once by stops.

- The restarts changed no outcome there. One could: a reload builds the tally in another order, and the log's entries then run on it.
- Within 30 s of finalising, the comparison found the contradiction. East took the majority's copy, and Ann's `won` became `absent` there. The log said only that stored data was wrong.

One of two winners has to go, so the repair stays. It now logs `outvoted`, with the list and the position.

## Tests

`merges-01`, `merges-03`, and `upgrades-07`, which has old and new nodes side by side. `tests/lattice/anything.rs` fails on the old code within its first 100 seeds.
The simulator sends such requests with `--with odd-requests`.

`merges-03` at times found no read in its set-up. Only east had heard of an entry before the cut, so `behind` was right. The case now settles first.

## What it costs

One bit in each entry. A list with such a batch is counted anew once, and a replica that is behind that entry must copy it whole.
