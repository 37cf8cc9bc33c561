# A lost turn without a claim makes `accept-loss` give up logged claims

Status: open.

## How it showed

Found by a tester who traced [a second winner that was seen once](bug-second-loss-of-a-list.md#test). A list took 60 adds and then Ann's claim, while one replica was cut off. Its rows rotted at the other four.
A log still had Ann's claim, but after `accept-loss` Eve won the item.

## Cause

The leader takes turns of its own, as after about 50 edits or a restart. The best row lacked one, and no log had it any more. A list takes logged turns only up to the first that is missing.

## Fix

None was built. The later entry carries only the edits that its own turn agreed, and builds on those of the missing turn. Nor does anything show that the missing turn had no claim or checkout.
To run the entry anyway could record another outcome than its shopper was told. The guarantees allow a second winner after `accept-loss`; the pages that promised more are corrected.

## Test

`tests/cases/disks-15-lost-turn-takes-logged-claims` is expected to fail.

## Cost

None.
