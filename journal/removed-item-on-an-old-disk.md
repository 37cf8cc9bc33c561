# A removed item on an old disk

## The problem

An add reached every replica, was removed and collected, and its origin was retired. One disk was then put back to before the removal, and rot took every other replica's record of progress. After `accept-loss` the item was back.

[Only that record](bug-retired-edits-return-after-a-loss.md) told a retired edit from one that had never left the old disk. An add with its caller's id was [disputed](bug-returning-disk-miscounted.md), since the list keeps a mark of that id. The ids that nodes make left only a watermark.

## Options

| Option | Cost in healthy times | Verdict |
|---|---|---|
| The list records its retired origins (`lattice/src/items/departed.rs`) | About 150 bytes at most | Taken. It is exact for the latest eight. A list that retired an origin before format 6 has no record |
| Dispute every such add under the watermark whose origin the record cannot rule out | None in bytes | Not built. An add can lie under the watermark with no fault, as after a long cut. A list without a record, or one origin in three after 200, would then be closed for nothing |
| Mark every id that a node made | 4 bytes for each such edit, for 30 days | Built. Five tests of a sum's size failed, at 1.2 to 31 KB, and a search met a dispute that was not traced |
| Mark them once the list has retired an origin | The same, but only in such lists | Built, and not searched. Every list retires origins in the end, so it saves little |
| Mark them once the list's record is missing or no longer exact | The same, in fewer lists | Taken, in format 6. The libraries make their own ids, so their edits cost no more |

## What is left

The item still comes back if the record has lost its origin, and its id has no mark. So its add was collected before format 6, while the record was still exact, or over 30 days ago, and the list has retired eight origins since or has no record. Marking every id would close only the second of those three.

## Tests

`a_removed_item_from_an_old_disk_is_disputed_if_its_list_has_no_record_of_the_origin`, and `limit_a_removed_item_comes_back` for format 5.
