# Damage to the log's last write passed for a torn write

Status: fixed.

## How it showed

A node that was cut off acknowledged an edit and lost power. One bit of that edit then flipped on its disk. The node
started without a word, and showed the list as empty.

## Cause

A frame that fails its checksum is a torn write unless something proves that it was synced. For the last frame that proof,
and the parity that would mend it, were in the file `tail`, which was synced only after a pause of 100 ms.

## Fix

The tail is synced too before a frame counts as synced. It has two slots, so a loss of power during the next commit cannot
tear the proof of this one. One bad page in the last frame is now mended, and more is reported as a hole.

Parity inside each frame would have saved the second sync. But whatever one sync writes may be torn as a whole, so
damage beyond that parity would still have passed for a torn write.

### When the tail is damaged too

An attack on [the fix for passing read errors](passing-read-errors.md) still lost an add, with a kill and two bad sectors: one in the last frame, one in the newer slot.
A copy of that folder with zeros for those sectors started without a word. The broken slot passed for torn, and so did the frame.

No crash tears both. A commit syncs its frame before it writes a slot, so a torn slot always has an intact frame beyond the other slot's end. But a broken slot with no such
frame may also be the older one, after one bad page, and that must cost nothing. So there are two changes.

- Each slot is written twice, with the other slot between its copies. A bad page in the tail and one in the last frame are now both mended, and the add is kept.
- If a slot has no intact copy, one more frame counts as synced. Unless it is found, the log has a hole at its end.

A start writes the slots too, with no new frame, and a full disk may have no room for them. So the second rule holds only while the head says that the tail is whole.
A start takes that word back before it touches the tail, and gives it again afterwards.

At first a start still wrote that frame again, as it does with all that it does not know to be synced. The property test for crashes then tore it, and so got a hole from two losses of power.
Now it is left alone. If its sync had failed, and both copies of the older slot have rotted as well, a later loss of power can so leave a hole. That is reported.

A hole at the log's very end shows in `trellis status`, but nothing names the edits in it. So [a backup does not count them as lost](loss-without-a-trace.md).

## Test

`tests/cases/disks-06-last-write-damaged`, and `damage_to_a_synced_frame_is_mended_or_reported_though_the_power_goes_at_once`
in `crates/storage/tests/log.rs`. There too: `zeros_in_the_last_frame_and_the_tail_are_mended`, and
`the_last_frame_never_passes_for_a_torn_write_however_much_of_the_tail_is_lost_with_it`, which tries every set of the tail's pages.
`crashes_lose_nothing_that_was_synced_and_never_look_like_damage` passed 150,000 cases. The test on ext4 now keeps its add.

## Cost

Each commit of the log takes two syncs in a row, not one, so every edit and every hold waits for one more. The second
writes four pages, and wrote two when this was measured. Commits are still shared by all that waits. In two pairs of short runs of
`cargo run --release -p trellis-storage --example measure_log`, on a machine that was busy with other work, the median wait
rose from 1.8–3.6 ms to 4.5–7.3 ms, and the CPU for a commit from 200–290 µs to 300–405 µs.

The file `tail` has grown from two pages to eight, and a start takes three more syncs. The head has format 2, which older builds refuse. Older folders are read as they are,
and have the copies from their first start on.

A tail that is deleted, or has lost both copies of its older slot, used to cost nothing. Now it counts as a hole, though the log may be whole. The node then
rejoins as one that has forgotten its votes. If it is alone, or most replicas have such a hole, it takes `accept-loss`.
