# `token_too_old` for a token that lacked one edit

Status: fixed for decreases. Open for `remove` and `set`.

## Who found it

A model testing the merges.

## How it showed

East took one add in a short cut, and west 600. A minute later, a decrease under a token from just before the heal was refused. The manual allows that only if the token lacks 256 edits.

## The cause

Rows are sealed by their places, and a cut-off replica's add has a low one however late it comes. Whatever takes had to cover the whole seal.

## The fix

A decrease needs only to go after the sealed increases, and to know whether it saw one. It is now taken if both hold, and names the sum (`items/sealed.rs`).
Our first form looked only at sealed dots. The search found a decrease that had seen an increase through its other copy.

## What stays

A removal would have to leave the one add, and a sum cannot say how much of that is left.

| Option | |
|---|---|
| Seal only what 256 later edits of its origin follow | A sum is a prefix of the replay, so one stray add would keep a whole backlog from being summed |
| The same, with sums between the rows that stay | Exact, but five origins keep 1,280 rows, where the bound is 512. It is the one to try next |
| The same, for each origin's last 16 | Only moves the refusal to a token that lacks 17 |
| Take whole origins' subtotals of a sum of adds | A concurrent decrease names the whole sum, so it would live or die with the wrong adds |
| Take the subtotals that it covers | A guess |

## Tests

`merges-05`, and the oracle of `tests/lattice/search.rs`. `merges-05:REMOVE=1` is expected to fail.

## What it costs

Such a decrease reads the item's sealed rows. With over 2,048 of those it is still refused until they are summed.
At first there was no bound, and a model testing the fix once saw plain edits of a hot item get `list_work`. That this was the cause is a guess.
