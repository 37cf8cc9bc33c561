# A restart undid `accept-loss`

Status: fixed.

## How it showed

An attack on [the fix for a false alarm](salvaged-edit-passed-for-lost.md) accepted the loss of some edits, took a whole backup, and restarted all nodes within half a minute.
They reported the same loss again, and backups exited with 3.

## Cause

Only a checkpoint keeps the acceptance, and nothing hurried the next one or waited for it.

## Fix

A node answers once it has stored that checkpoint (`accept_loss` in `node/src/http/operator.rs`). The command tells all nodes at once, so that these waits do not add up.

A second test showed that the word for damage whose repair had yet to end was still forgotten, if all nodes were killed within about 3 s.
So a node now also waits for that repair, and for the checkpoint that follows it (`has_stored` in `replica/src/host/mod.rs`). The repair itself is unchanged.

After 10 s, as on a full disk or in a shard that must first elect a leader, the node logs a warning and answers all the same.
A restart then still forgot the word, and damaged logs were not waited for. A third test killed all nodes within a second of the word, and a second word was needed in 4 of 4 runs. No run without the kill was compared.

So each checkpoint now stores the word with the holes that it covers, until its repair has ended (`repair/acceptance.rs`). A start resumes it only in the same files, and with no new damage.
The folder's `accepted` file could have kept it, but the checkpoint writes it in one step with the state that it is about. To let the command wait for every repair would not help if it is interrupted, and would hang in a cut.
A full disk can store nothing, and there a restart still needs the command again.

## Test

`operators-21-accepted-loss-returns-after-a-restart` and `operators-22-accepted-damage-returns-after-a-kill`. With `CUT=1` the repair takes longer than that, and the start resumes it.
`disks-13` and `disks-14` must kill the nodes before the repair is stored, so they no longer wait for the command.

## Cost

The command takes as long as the repair and a checkpoint, up to 10 s.
