# `token_too_old` for a token that lacked one edit

Status: fixed for decreases, and in format 5 for `remove` and `set` while there is room. Format 6 [seals by followers](../sums-and-checkouts-in-a-flow.md#what-is-sealed), which closes the rest.

## Who found it

A model testing the merges.

## How it showed

East took one add in a short cut, and west 600. A minute later, a decrease under a token from just before the heal was refused. The manual allows that only if the token lacks 256 edits.

## The cause

Rows are sealed by their places, and a cut-off replica's add has a low one however late it comes. Whatever takes had to cover the whole seal.

## The fix

A decrease needs only to go after the sealed increases, and to know whether it saw one. It is now taken if both hold, and names the sum (`items/sealed.rs`).
Our first form looked only at sealed dots. The search found a decrease that had seen an increase through its other copy.

## Removals

A removal would have to leave the one add, and a sum cannot say how much of that is left.

| Option | |
|---|---|
| Seal only what 256 later edits of its origin follow | A sum is a prefix of the replay, so one stray add would keep a whole backlog from being summed |
| The same, with sums between the rows that stay | Exact, but five origins keep 1,280 rows, where the bound is 512. |
| **The same, as far as a bound on room allows** | Built |
| The same, for each origin's last 16 | Only moves the refusal to a token that lacks 17 |
| Take whole origins' subtotals of a sum of adds | A concurrent decrease names the whole sum, so it would live or die with the wrong adds |
| Take the subtotals that it covers | A guess |

A seal now spares each origin's last 256 edits, the newest first (`items/spared.rs`). An increase weighs 1 and a decrease 3, and all that stays weighs 768, or at most 896 if nearly all are decreases.
The spared rows keep their places. The sum has the difference between the whole replay and theirs, which may be negative. That is exact, since no removal can take a spared row and leave the sum.
At first the sum went after the spared decreases, which then took from adds that came late or lay beside an import. The search of imports found that, once it collected in format 5. An *advance* now goes before them.

So beside one other origin, a token may lack 255 adds, or about 128 mixed changes. More origins share that room. It is less than is promised (`a_removal_that_lacks_255_changes_is_taken` passes only in format 6).
Without the bound, an item that four regions change would keep about 30 KB, where the scenario `tombstones` allows 16. If some rows said what their replica had, connected origins would need none of the room.

Every restart makes an origin, and each took an equal share. After 16 restarts a token that lacked ten adds was refused, as a model that read the repairs found (`refix-86`).
That stayed open in format 5. We let a retired origin's rows come last for the room, if a decrease had seen them which 256 edits of its own origin follow. The case passed.
But a session may have seen its own adds behind a cut, which no reader had. A model that tested the fix got a new refusal so (`retest-31`), and it was undone.
With one share for all such rows together, `refix-86` failed again. A row would have to say what its replica had, and not only its session.

## Tests

`merges-05`, also with `REMOVE=1`. `a_removal_that_lacks_a_cut_off_replicas_few_edits`, `an_item_that_replicas_change_apart`, and the oracle of `tests/lattice/search.rs`.

## What it costs

Such a decrease reads the item's sealed rows. With over 2,048 of those it is still refused until they are summed.
At first there was no bound, and a model testing the fix once saw plain edits of a hot item get `list_work`. That this was the cause is a guess.

An item that several regions add to keeps up to 800 rows, where it kept up to 512.
