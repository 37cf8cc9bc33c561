# A backup passed for whole over a known loss

Status: fixed.

## How it showed

Rot took 50 lists that had never left their node. They answered `behind`, and `trellis status` reported the loss. A backup
exited with 0, and said that it held all that was acknowledged. So it did when rot took only the unspread edits of a list, whose
sessions got `session_lost`.

## Cause

A backup compares the replicas' progress, and progress goes on counting an edit that is lost. For a list that survived, the record of losses
said only "whatever edits it had among these dots". That is noted for every list in a hole, and mostly stands for nothing.

## Fix

No copy counts as whole while any replica knows of a loss that no operator has accepted. A replica that is still being
repaired also names the lists with edits that only it had, so a backup that begins before the loss is known falls short too.
The backup is still taken, with all that is left, and exits with 3.

After each checkpoint, the log names the lists that it has stored with edits which some peer lacks (`repair/unspread_edits.rs`). A repair that ends without such an edit
notes it as missing, and so does a salvage that merges an edit without its predecessor, or finds a gap in its own node's numbers that no peer can fill. The note ends when the edit turns up, or with `accept-loss`.
`trellis status` shows it. The list serves, and its shard counts as settled.

A store that was removed, or replaced by an older one, has no hole and so no repair. The edits that the log names and that store lacks count as such a gap.

Where the names do not reach, a repair assumes the worst if some stored edit is at no sound peer: beyond 1,024 lists of a shard, or when the log is lost too.
[At first the names reached less far](false-alarm-of-lost-edits.md).

A loss of which no trace is left is not noted: an emptied disk, or a hole in the log after which its node made no edit in that shard.
[At first a gap was forgotten](gap-in-a-log-was-forgotten.md) if the node made a checkpoint and restarted before every peer had answered.

## Test

`tests/cases/disks-03-backup-hides-a-known-loss`, and the stories in `crates/sim/tests/bugs` whose names begin with `a_backup_is_`.
One of them shows that rot which spares the unspread edits raises no alarm.

## Cost

The survey, the base and the message with the losses each have a new field, and the log a new record. Older bases and logs are read as before.
A checkpoint compares each list's version vector with the peers' progress, which was not measured. A shard with edits that some peer lacks is checkpointed
even while it is quiet.
