# A node that `accept-loss` failed to tell could erase the last copy

Status: fixed

## How it showed

By reading. `accept-loss` told the nodes one by one, and the first that it told published the loss. If the node with the
only copy crashed before its turn, or could not write its note, it counted at its next start as a folder that had been
away, and erased those shards.

## Cause

One request both noted that a folder was in view and gave the shards up. A note that failed was only logged.

## Fix

The command first has every node make the note, and gives up nothing unless all succeed.

## Test

`no_shard_is_given_up_until_the_folder_with_its_last_copy_has_noted_the_loss`.

## Cost

One more request to each node. A node that cannot write the note, even from its reserve, holds the command up.
