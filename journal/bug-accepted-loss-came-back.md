# A restart undid `accept-loss`

Status: fixed for losses that were already noted. It is open for damage whose repair has not ended.

## How it showed

A tester who attacked [the fix for a false alarm](bug-salvaged-edit-passed-for-lost.md) accepted the loss of some edits, took a whole backup, and restarted all nodes within half a minute.
They reported the same loss again, and backups exited with 3.

## Cause

Only a checkpoint keeps the acceptance, and nothing hurried the next one or waited for it.

## Fix

A node answers once it has stored that checkpoint (`accept_loss` in `node/src/http/operator.rs`). The command tells all nodes at once, so that these waits do not add up.

After 10 s without a checkpoint, as on a full disk, the node logs a warning and answers all the same. And as a second tester showed, the word for damage whose repair has yet to end is forgotten if all nodes are killed within about 3 s. No fix for that has been tried.
Either way `status` shows the loss again, and the command can be repeated.

## Test

`operators-21-accepted-loss-returns-after-a-restart`. `operators-22-accepted-damage-returns-after-a-kill` is expected to fail.

## Cost

The command takes as long as a checkpoint.
