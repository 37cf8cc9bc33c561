# A report from an ended run filled a gap in the log

The simulator found it, in `a_loss_is_reported_if_holes_take_both_copies_of_a_shards_last_edit`. A change of the mesh shifted the story's delays. With `TELLINGS=400` it failed before that too.

**How it showed.** Two nodes crashed, and holes took an edit from both logs. No loss was reported, and a backup passed for whole.

**Cause.** A replica takes a gap in its own edits for filled once a peer reports that it has them. That report could be one that the peer had sent before both crashed.

**Fix.** A seated replica believes only a report that knows of its present life (`disk/salvage.rs`). While an older one says that the gap is filled, it waits.

**Test.** That story.

A peer could also [lose the edit after a current report](one-peers-word-filled-a-gap.md).
