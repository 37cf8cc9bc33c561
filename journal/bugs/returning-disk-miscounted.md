# An edit from a returning disk counted twice, or miscounted a sum

Status: fixed for lists, from format 5 on. It was listed as a limit, until [a model tried to refute those](../limits-tried-again.md).

## How it showed

A disk that was old, copied or given up brought a second copy of an add whose row was collected, and the add counted again. Or it brought a removal that had seen a part of a sum, and that took too little.

## Cause

The right count cannot be known, since a collection has dropped what would tell. But the clash can be seen, and the merge counted the row all the same.

## Fix

Every replica notes such a row when it merges it, or when a collection overtakes it. The note changes no count. It *disputes* the item: reads, checkouts and claims of it get `behind`, with its name, until it is set or removed (`crates/lattice/src/items/dispute.rs`).
Meanwhile a collection keeps the row and the sum, and sums no more of that item.

Only a person ends a dispute, so it must never come without a fault. That took most of the work.

| Would be disputed for nothing | What spares it |
|---|---|
| An edit without an id, whose time lies below the watermark of such ids | A row says whether it is the first copy. A repeat's id now leaves a mark, and only that tells against a first copy |
| An old id whose time is forgotten while its row is on the way | Its row says that a verified disk found it new |
| A decrease that rightly lacks some sealed edits | Its row says that its replica had the seal |
| A resend's second copy, made while a collection drops the first. The test world found this | Its row says that it is a second copy, so the id's mark spends it |
| A removal that saw none of the sum, or whole subtotals of a sum of adds | The sum's seal keeps the spans of its increases |
| An imported edit | The import has judged it |

A collection goes by the notes, so they must mean the same whenever a row came. At first a retirement could shorten a seal between two replicas' notes, and the test world saw them part.

To keep 32 bits of each id would let a merge spend the copy, with no dispute. That takes 2 more bytes for every edit of 30 days, and does nothing for sums.

[Counters](counter-counted-a-late-copy.md) came later. Edits that were made in format 4 are not noted.
[An old disk's edits after `accept-loss`](../../crates/sim/tests/bugs/holes.rs) are disputed too if they had ids. One that had none is a first copy, and nothing in the list says that it was seen. The last way below [was built later](../removed-item-on-an-old-disk.md).

## What stays

These were weighed, and none was built.

| Problem | Way | Why not |
|---|---|---|
| One disputed item closes every read of its list | Leave the item out, or name it in a new field | A program that does not know the field takes the list for whole. It is wrong in the history where the late add is the only copy, or else in the one where it is a repeat |
| The same | Let a read ask for the list without it | Sound, but it helps only programs that are changed for it |
| An add with no id returns after `accept-loss` | Dispute a first copy whose id is from before the last retirement | A node's slow clock would then dispute items with no fault of a disk |
| The same | Keep the last few forgotten origins in the list, and dispute beyond them | Beyond them, a new origin looks like a forgotten one |
| The same | Have the replica that accepts the loss make an edit which disputes those rows | Sound, since only it knows that the record is lost. This is the one to try |

## Test

`an_edit_that_meets_a_sum_or_a_forgotten_id` and `a_returning_disk_disputes_an_item` in `crates/lattice/tests/lattice`.
The test world used to excuse such items. It now demands of every history that a list shows what the guarantees allow or is in doubt, and that none is disputed without a disk's fault.

## Cost

The list cannot be read until someone acts, and the item grows meanwhile. A row with a note takes up to 8 more bytes, and a sum about 3 for each subtotal.
