# An edit that had been salvaged passed for lost after a second hole

Status: fixed.

## How it showed

The [audit](../../docs/audit.md) found it in `rot`, with seed 105: all five nodes reported lost edits to a backup, though the record shows none.
That seed ran five times more, on a build that printed each loss as it was noted. Three runs failed in the same way.

- In two, the reports came from gaps in a log. Each of the four gaps was the last edit before a kill, at a node whose log had then rotted. All five nodes had given tokens with that edit.
- In one, a node that was cut off lost rows and a part of its log together. That is [the false alarm that was known](false-alarm-of-lost-edits.md).

The first run printed nothing of the kind, so which of the two it met is not known.

## Cause

An edit that is salvaged from behind a hole is merged into its list, and spreads from there. Its stream has ended, so no replica's progress ever counts it.
The next checkpoint names it as one that some peer may lack.

After a second hole, the start took every named edit that its progress did not count for one that only a removed or later store had had.
It then asked the peers' progress, which did not count it either, and noted a loss.

## Fix

What the store's own checkpoint has named is in the store, and is no gap (`look_for_unstored_edits` in `disk/salvage.rs`).
The names of an edit that is truly lost are passed on from one checkpoint to the next too, so this needed [gaps to be kept in the base](gap-in-a-log-was-forgotten.md).

## Two more ways

If the second hole comes before that checkpoint, takes the salvaged edit and spares a later one, the log shows a gap. It does not tell the edit's list, and no progress counts the edit.

An attack on the fix found a second way. The edit is salvaged, spreads and is stored. While the log still names it, the node's `store/` is removed or put back from an older copy.
The name then counts as a gap again, and all nodes report lost edits until `accept-loss`, though each has them all.

**Tried, and taken back:** asking the named lists, as they are filled again, whether they have their edits. That ends the false alarm, but hides a true loss.
If the hole took an edit that no peer had, and a region is away, that gap waits in the base, and goes with the store. The name of the salvaged edit behind it is then its only trace.
The log is alike in both cases, since it names only each list's last edit. To tell them apart it would have to keep the gaps too, in a new kind of record.

**Tried, and not kept:** a gap waits until the replica has caught up, and is filled if each edit in it beyond the peers' progress is the last of its origin in some list that was merged meanwhile.
Both open stories then pass, and the true loss is still told. But both fail again once the salvaged list has two edits instead of one, since a list's progress has only the last. Under load that is the usual case.
It also delays every true report.

**Chosen:** a node's progress counts its salvaged edits, as far as none is missing before them (`count_salvaged_edits`). That had looked dangerous, since collection and catching up rely on the progress.
But it says only that every such edit is in its list, which is true, and a replay of the log counted them already. The peers then catch up as usual, and their progress is the lasting record.
A true loss stops the count, so it is still told.

A third way [is fixed](salvaged-edits-out-of-order.md).

## Test

In `crates/sim/tests/bugs/logs.rs`: `a_backup_is_whole_if_a_second_hole_follows_the_checkpoint_of_a_salvaged_edit`, and for the other two ways,
`no_salvaged_edit_is_called_lost_if_a_second_hole_takes_it_before_a_checkpoint` and `no_salvaged_edit_is_called_lost_if_its_store_is_then_removed`.
`a_backup_is_not_whole_if_the_store_is_removed_that_knew_of_a_gap_before_a_salvaged_edit` is the story that failed with the attempt.

After the fix, three runs of seed 105 were clean. The false alarms that are still open can fail it again.

## Cost

None.
