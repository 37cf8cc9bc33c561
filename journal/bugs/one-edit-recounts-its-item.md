# One edit or claim can count a much-edited item anew

Status: open in part. On the new lattice and a busy machine, an item of 600,000 edits took 0.6 s to remove one side's, 1.5 s to agree on and 1.8 s to decode.

## How it showed

By timing single steps on an item with 100,000 adds that are not yet collected, on a busy machine. No request has been seen to fail for it.

| Step on the worker's thread | Processor time |
|---|---|
| The first decrease or remove after the adds | 0.22 s |
| The first claim after a collection or a load, while an edit of the item is not agreed | 0.12 to 0.16 s |
| A checkout | 0.07 s |
| Reading the list from the store | 0.18 to 0.24 s |

An item that is decreased too takes about 0.1 s to count for every 14,000 edits. The first claim of its list pays that for every item, and so
does reading the list from the store. A second copy of an edit pays it for its own item.

## Cause

Each of these unpacks or counts all of the item's rows. While all replicas are there, `list_memory` keeps an item to about that many.
In an absence it grows without a bound, and so does the step.

## Fix

None. [Collections](collection-held-up-other-lists.md) cost more and came far more often, so they were moved off the thread first.
The same does not serve here: an edit must be answered at once, and each claim of an entry must show the list as of its own step.
A cure needs totals of archived rows that a decrease and a removal can use without unpacking them.

## Test

`known_issue_one_decrease_counts_all_the_adds_of_its_item_in_one_step`.

## Cost

None yet.
