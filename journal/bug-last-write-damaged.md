# Damage to the log's last write passed for a torn write

Status: fixed, except for three faults at once.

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

What is left takes three faults at once: the power goes within 100 ms of the last write, that frame rots, and so does the
newer slot of the tail.

A tester who attacked [the fix for passing read errors](bug-passing-read-errors.md) reached that state with a kill and two bad sectors. The node refuses to start, but a copy of its folder with zeros
for those sectors does start. A confirmed add that only it had was gone, and a backup exited with 0. No fix was tried. The bytes are gone, so it could only be reported, and where the last frame began
a page, zeros there look just like a frame that was never written. `known_issue_zeros_in_the_last_frame_and_the_newer_slot_of_the_tail_are_reported` shows it.

## Test

`tests/cases/disks-06-last-write-damaged`, and `damage_to_a_synced_frame_is_mended_or_reported_though_the_power_goes_at_once`
in `crates/storage/tests/log.rs`.

## Cost

Each commit of the log takes two syncs in a row, not one, so every edit and every hold waits for one more. The second
writes two pages. Commits are still shared by all that waits. In two pairs of short runs of
`cargo run --release -p trellis-storage --example measure_log`, on a machine that was busy with other work, the median wait
rose from 1.8–3.6 ms to 4.5–7.3 ms, and the CPU for a commit from 200–290 µs to 300–405 µs.

The file `tail` has grown by a slot. Older folders are read as they are.
