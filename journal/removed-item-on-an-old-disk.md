# A removed item on an old disk

## The problem

An add reached every replica, was removed and collected, and its origin was retired. One disk was then put back to before the removal, and rot took every other replica's record of progress. After `accept-loss` the item was back.

[Only that record](bugs/retired-edits-return-after-a-loss.md) told a retired edit from one that had never left the old disk. An add with its caller's id was [disputed](bugs/returning-disk-miscounted.md), since the list keeps a mark of that id. The ids that nodes make left only a watermark.

## Options

| Option | Cost in healthy times | Verdict |
|---|---|---|
| The list records its retired origins (`lattice/src/items/departed.rs`) | About 150 bytes at most | Taken. It is exact for the latest eight. A list that retired an origin before format 6 has no record |
| Dispute every such add under the watermark whose origin the record cannot rule out | None in bytes | Not built. An add can lie under the watermark with no fault, as after a long cut. A list without a record, or one origin in three after 200, would then be closed for nothing |
| Mark every id that a node made | 4 bytes for each such edit, for 30 days | Built. Five tests of a sum's size failed, at 1.2 to 31 KB, and a search met a dispute that was not traced |
| Mark them once the list has retired an origin | The same, but only in such lists | Built, and not searched. Every list retires origins in the end, so it saves little |
| Mark them once the list's record is missing or no longer exact | The same, in fewer lists | Built, and removed again. It missed an add that was collected before format 6, or while the record was exact, or over 30 days ago |
| Put the time of the loss in the list, and let each merge judge by it | None | Not built. The row can be merged and shown before an entry brings that time, so reads would need a second rule. It also needs format 6 |
| A replica that knows of the loss makes an edit which disputes the item | One comparison for a read of a list that has retired origins and has unagreed edits | Taken |

## The objection

Two histories leave [the same bytes on every disk](bugs/retired-edits-return-after-a-loss.md), so the edit can be neither dropped nor shown. But a replica knows that its shard has accepted a loss, and when. Before it shows, offers or agrees on a list, it looks for rows of which all this holds (`lattice/src/items/returned.rs`):

- The row is not agreed, it counts, and no copy of it is agreed.
- Its origin has ended, the list has retired some, and the record cannot rule this one out.
- Its id is from before the acceptance, and the list may have collected it.

For each it makes an *objection*: an add of 0, with an id as old, that says it is a repeat. For a field or a counter it is a put or a count. The rule of format 5 disputes such a row wherever and whenever it comes. So nothing new is stored or agreed, it works before an upgrade is finalised, and it covers rows of format 4. Its id follows from the row's, so several replicas' objections are copies of one edit.

Nothing is made when the row is merged. That can be before the acceptance, and a crash could come between the two.

Without an acceptance the row is never agreed. That was tried with one to four old disks beside lost bases, and each time the shard ordered nothing until `accept-loss`.

## What is left

- Any accepted loss of turns counts, since no record says which one took the progress. So an edit from before it can be disputed for nothing, if it came from a slow clock or was made in format 4, is still not agreed, and its node has restarted.
- A list forgets a writer after two idle months. An edit with only that writer's number has no time, so it passes for new, as its repeat does. To suspect those would dispute new writers' edits for ever after a loss.
- An edit that an import has judged is not suspected.

## Tests

`a_removed_item_from_an_old_disk_…` and `a_long_cut_closes_no_list_…` in `crates/sim/tests/bugs/holes.rs`, and `crates/lattice/tests/lattice/returned.rs`.

The two stories of a long cut still passed when every shard was made to suspect such edits. A collection waits for the replica that is cut off, or raises no watermark, so a cut alone does not put an add under one, as the second option had assumed. A slow clock does, and the test in `replica/src/recovery/returned_edits.rs` has such an add.
