# A kill just after `accept-loss` hid the edits that had followed it

Status: fixed.

## How it showed

A test of the clients found it, in 3 runs of 3. Claims were in holds when rot took a list from four stores. The loss was accepted, west acknowledged an add, and was killed.
After its restart and another `accept-loss`, the other replicas showed the list without the add, and its token got `session_lost`. West answered `behind`, also for lists that nobody had edited, and backups were not whole.
That lasted until each list had taken a few more turns.

## Cause

[A lineage can begin again from an earlier turn](lineage-began-again-at-another-turn.md) if its replica crashes before storing it, since the holds that it took may have ended. So no claim or read is answered from it until then.
But edits were, and the repair itself makes an empty one. Each named the lineage's first turn as one that its author had seen, and so did its token. After the crash no copy had come so far, and they waited.

## Fix

Until the lineage is stored, a change and an edit's token name its lowest possible turn (`lasting_turn` in `repair/lineage.rs`). Every copy in that lineage has passed it, wherever it began, and no older copy has.
No turn lies between the two numbers, so without a crash nothing changes. With one, the edit merges like any other whose author saw turns that were given up.
No model has the rules for an accepted loss, so this was checked by tests and seeds alone.

## Test

`edits_on_an_unstored_lineage_fit_it_when_it_begins_again_from_an_earlier_turn` in `repair/lineage.rs`. The script that found it passed 4 runs of 4, and failed beside them on the build before.

## Cost

None. Edits are taken as before, and no format changed.
