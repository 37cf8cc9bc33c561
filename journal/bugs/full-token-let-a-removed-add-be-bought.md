# A full token let a removed add be bought through its other copy

Status: fixed from format 5 on.

## Who found it

The audit, which had an allowance for it. A model that listed the known bugs held it against the promise that cuts cost no right answer, and another showed it on real nodes.

## How it showed

Ann's add reaches west, and its answer is lost. East answers the repeat behind a cut, and eight more edits. She removes the milk at west, and Bob's checkout there buys it.

## Cause

Her token covered east's copy by its dot, and had dropped its name. [No bounded token can name all](removed-add-bought-through-its-twin.md#what-cannot-be-fixed). West knew that it lacked what the removal had seen, and answered all the same.

## Fix

A token keeps a summary of the edits that it covers and does not name, while some replica may lack them: their last dots, a filter of their items, one of their ids, and a bound on their ids' times.
An edit whose replica lacks those dots carries the summary. While it does, a standing row that fits the summary, and that the edit would take or move, puts the item *in doubt* (`lattice/src/items/doubt.rs`).

A read, a checkout or a claim of that item then asks the peers in reach, and gets `behind` if they do not settle it. The leader proposes no such operation, since its edits may meet there first.
The doubt ends when the covered copy comes, the row is removed, or every replica is known to have the row.

| Option | What goes wrong |
|---|---|
| Name every edit that some replica may lack | A token grows through a whole cut |
| Doubt whenever a removal awaits dots and its item has another add | One session that changes sides stops a majority's reads, though second copies are rare |
| The same, only if the token has dropped a name | Nine edits behind a cut are enough |
| **The same, only for rows that fit the filters** | An unrelated edit fits one time in 250 with 30 unnamed edits, and one in 11 with 100, by the filter's formula. Beyond 64 of one origin in a large list, every earlier id fits |

## Test

`tests/cases/core-12-removed-add-is-bought-after-eight-edits`, and `an_item_is_in_doubt_while` and `an_edit_that_is_no_such_copy` in `crates/lattice/tests/lattice/stories.rs`.
The test world demands of every history that a removal leaves nothing standing which its session had made or been shown, unless the item is in doubt.
`trellis check` has lost the allowance that seed 1404 gave it.

## Cost

Availability: behind such a cut the list cannot be read or checked out, at the majority too.
At first every answer with the list was refused, and so every claim that was not `brief`. Two of 600 seeds, and a story with a choked leader, then found a connected majority that decided no claim of an unrelated item. So those claims went on, and their `list` could show the removed add (`tests/cases/edits-36`).

Now a claim or release that is not `brief` is refused before it is ordered, like a read. To decide it and leave out the `list` would break a program after it had won.
The simulator demands that the same claim is then decided as a `brief` one, and the checker allows the refusal only where it allows a read's.
A repeat shows `agreed`, which gets the missing copy only with the next entry. So the repeat orders one, and no answer has a view of `agreed` while that is in doubt (`no_answer_to_a_claim_shows_an_item_that_is_in_doubt`).

A doubt for nothing cannot be avoided with a bounded token. In one history the majority's add is a copy of one of the session's thousands, and must not show. In the other it is another shopper's, and must.
`limit_an_add_from_the_time_of_a_sessions_unnamed_edits` shows that the token and the replica have the same bytes in both. The ids' times are now bounded from below too, which spares every earlier add.
A token is up to about 90 bytes longer while it has unnamed edits, and 7 for the bound.
A large list keeps each origin's newest 64 edits at hand, where it kept 24. Speed was not measured.
