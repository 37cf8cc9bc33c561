# An import let the folder with the only receipt of an order be deleted

A model that adopted Trellis for a ticket sale found it.

**How it showed.** After a restore, the import emptied a basket that the folder had bought, and exited with 0. The feed never had that order, and no command read a folder's receipts.

**Cause.** Exit code 0 spoke only of edits and claims.

**Fix.** The command looks up each of the folder's receipts in the cluster, and compares the stamps, since a round comes again after a restore. It prints those that are missing as lines of the feed, and exits with 3.
A receipt that the cluster no longer keeps counts as had only if the node knows that the list took that step. The node's answer carries that position after its other fields, so builds of either age can read it.
Putting the receipt into the feed was not tried: it would need a position and a round that the cluster may have given out again.

**Test.** `imports-07`.

**Cost.** One lookup for each receipt in the folder, 128 at a time. A folder that has checkouts of its own now always exits with 3.
