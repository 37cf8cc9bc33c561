# Noting each shard's last edit in the log

## The problem

A gap in a node's edits showed only through a later edit of the same shard. [The known issue](bugs/loss-without-a-trace.md) spoke of the log's very end, but one hole in its middle was enough:
with 16 shards, 50 acknowledged edits vanished, `status` was clean and the backup exited with 0 (`disks-90-hole-takes-a-shards-last-edits`).

## Options

| Option | What it did |
|---|---|
| Report every hole | Sound, but every hole would need `accept-loss`, though as a rule the peers have its edits |
| Name the last edit in the quarter-second note, only while no peer has it | Cured `disks-90` in a prototype. By reasoning, it is silent if a hole takes the peer's copy too |
| **Name it always, with the open gaps** | Chosen. The peers fill the gap if they can, and only what none has is reported. The gaps cure the lost base |
| **Count a hole with no note after it as a loss** | Chosen too. Nothing else covers the log's end |
| Store the numbers of unshared edits with each list | Exact in a model of 5 million cases, and would end the false alarms that remain. Not built: it needs a place in the lattice |

An earlier incarnation's edit is named only until it is stored and every peer has it, or the note would grow with every restart.
An edit that a checkpoint has named is skipped. It is in a row, and a lost base would otherwise raise a false alarm.
The first version missed a hole that takes every record of a shard which has no checkpoint yet: no replica existed to be told of it. A story found that, and such a shard now counts as unproven too.

## Cost

A hole in the last quarter second before a crash now makes backups exit with 3 until `accept-loss`, even if nothing is lost. Two stories showed that.
A later edit of the same origin could stand in for the note, but a start logs salvaged edits again, so such an edit does not prove that no run lies in the hole.
By arithmetic, the note takes about 20 bytes for each edited shard, or 80 KB/s with 1,024 shards on one node. Its CPU was not measured.
