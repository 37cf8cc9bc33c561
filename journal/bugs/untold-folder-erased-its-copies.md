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

A run that failed then left its notes behind, and the next run took the same epoch. A folder that had gone away in between
passed for having been in view. When it came back it kept the shards that were given up: on real processes, eight lists of eight
had one winner there and another at the other nodes, for good.

So each run now takes an epoch above any that a node has been told of, and announces it twice. Only the second time makes the note.
A folder can thus have a note only of an epoch that all the others know, and that no later run takes again.

## Test

`no_shard_is_given_up_until_the_folder_with_its_last_copy_has_noted_the_loss`, and
`a_folder_that_noted_only_a_failed_accept_loss_is_void_after_the_next`.

## Cost

Three more requests to each node. The note has two more numbers, and `GET /v1/cluster` the field `announced_loss`.
Older notes are read as before. A node that cannot write the note, even from its reserve, holds the command up.
