# A list refused right ids for weeks after all clocks had been ahead

Status: fixed, but for the times that the wrong clocks showed.

## How it showed

Five of [50,000 seeds](../fifty-thousand-seeds.md) gave `id_expired` to a young edit. In 8349789 all clocks were 35 days ahead for 11 s.
Once they were right, one list still refused every id, and would have for 35 days. The libraries drew their ids anew, a month ahead. A caller's own id was simply refused.

## Cause

A list forgets an edit a minute after all replicas have it, and one watermark then stands for all forgotten ids. One id that was drawn by the wrong clocks carried it into the future.

## Options

| Option | Why not, or why |
|---|---|
| Forget only by a time that the nodes believe, as outcomes are | A new cluster believes any time on which all agree, and all five seeds began so. After a true leap, such as a laptop's sleep, nothing would be forgotten for a day |
| Let the watermark fall with the clocks | The clocks may be the ones that are wrong now. A repeat would count twice |
| Take ids from below the watermark while they are young by the clock | The same, and `id_expired` would not be final |
| **Keep two gaps below the watermark, in which no forgotten id lies** | Chosen. It needs no clock, and the refused times only grow |

Keeping the widest gaps was the first idea, but two holidays would then crowd out every leap. So gaps of an hour or more count alike, and the latest stay (`lattice/src/items/gaps.rs`).

## Test

`a_list_takes_right_ids_after_it_has_forgotten_one_from_clocks_that_were_all_ahead` in `crates/sim/tests/bugs/ids.rs`.

The simulator now lets an edit's id expire by a time that all clocks have shown, since that is the time then. Seed 8316048 needed only that.
An id from the time that they skipped must still be taken. With the new demand and the old store, all five seeds still fail.

## Cost

32 bytes of memory and about 16 of disk for each list that has been collected. An old id that never ran is now often taken, where it used to get `id_expired`.
A gap of under an hour may be crowded out, and ids are then refused for as long as the leap was. So may a wider one, if the list is idle twice for an hour under the wrong clocks.
