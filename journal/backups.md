# Backups: one replica, caught up first

## The problem

No replica has everything. An edit is acknowledged by one disk, and a claim that is decided in one round trip is answered
before Raft has it. A plain copy of one replica would miss both, and could not say so.

## Options

- **Copy all five replicas, and merge them in the restore.** It would even hold both sides of a cut. But it reads five
  times the data, and needs a second, offline way to merge objects and their outcomes.
- **An ordered read of every list.** Right by construction, and forty million rounds of consensus.
- **Bring one replica up to what all had at the start.** Replicas do that all the time anyway, so the backup only has to
  know when it has happened. We chose this.

## How it knows

Each replica gives a *reach* (`replica/src/disk/backup.rs`): its version vector, its Raft index, and the few objects that
are ahead of both because they have a hold or a stray. The command carries these to the replica that will make the copy,
so peers exchange no new kind of message and a host keeps no state for a backup. That replica waits until it covers them,
fetches the named objects, makes a checkpoint and streams its rows. Whose reach it cannot cover is named as unheard.

## What a restored shard looks like

A catch-up finds objects by their dots or by their Raft index. A list that has only been checked out has no dots, so with
an index of 0 it would never reach a disk that is lost later. So the new Raft log starts above 0, with every object at
that index, as if all had come in one snapshot.

That index is the time of the backup, and the shard is not marked as founded, so that every seat must answer before the
first election. A founder that was not restored is then just a replica that lags.

The cluster's name had to change, until each restore came to draw [an id](cluster-identity.md). A token of the old cluster may name an edit that came after the backup: a read would wait
for it for ever, and a remove under it would take away edits in advance.

## Measured, scaled

`peak.toml` at scale 0.004 (160,000 lists, 1,024 shards) on five nodes of one machine, which other work kept overloaded:

| | |
|---|---|
| Backup, under the scenario's load | 5.9 s, 43 MB, no region unheard, no request failed |
| Restore of one node, its check included | 1.0 s |
| The scenario, run on the restored cluster | no violation |

The machine was too noisy to show what a backup adds to the waits, and nothing was measured at full size.
