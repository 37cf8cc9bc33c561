# A crash just after `accept-loss` lost the claims that had followed it

Status: fixed.

## How it showed

Found by attacking [an earlier fix](second-loss-of-a-list.md), in 11 of 11 runs. Claims were under way when rot took a list from four stores. The loss was accepted, Ann won the milk, and all nodes were killed.
The list then hung. After another restart or `accept-loss`, Eve won the same milk.

## Cause

The list had begun its new lineage in memory only, after taking a held offer. The next term ended that hold. After the crash the list began the lineage again, one turn earlier, so Ann's entry no longer followed from it.

## Fix

A lineage now exists only once it is on disk. The replica that begins it neither offers nor proposes a turn on it, nor gives it to a peer, until a checkpoint has its row (`has_unstored_lineage`).
A second test showed that it still answered a repeated claim from it, and that one kill then gave a second winner. So until then it refuses all but edits, as it did while the list was lost. Edits needed [a fix of their own](edit-on-an-unstored-lineage.md).
No model has the rules for an accepted loss, so this was checked by cases and seeds alone.

## Test

`tests/cases/disks-14-lineage-begun-again-at-another-turn`, and `disks-17-won-from-an-unstored-lineage`.

## Cost

After `accept-loss`, such a list serves one checkpoint later. On a full disk it waits for room.
