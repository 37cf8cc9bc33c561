# An older store passed for whole beneath an emptied log

| | |
|---|---|
| Found by | A model fixing [the import of damaged folders](import-called-a-damaged-folder-whole.md), which left this case open |
| How it showed | The store was put back to an earlier copy after the log had let go of every record. An import lacked 20 of 20 acknowledged adds and exited with 0. A lone node served without them, and its backup exited with 0 |
| Cause | Only a shard's first record in the log was compared with its checkpoint. With no record there was no comparison |
| Fix | A host already notes how far each shard has come, and the log keeps a spare copy of the last notes, which were read only after damage. Every start now compares them with the checkpoints. A shard that they are ahead of counts as one that has forgotten. No byte on disk changes, so this works for folders of format 4 too |
| Test | Case `admin-17` |
| Cost | A lone node takes no claims for such a shard until `accept-loss`, if it has lost entries |

A first version told only the import and lone nodes, and reported lost edits while it went on taking claims. That could give a second winner, so the sign now counts wherever a broken chain does.
A mark in the store of where the log begins was rejected: a build of format 4 would not move it, and going back and forward again would look like damage.

To look for false alarms, 1,500 seeds printed each time that the rule fired. It did in 36. Of those with no older store, six were read, and each had holes in its stores.
Such shards have their own repair, so the rule now leaves them alone.
