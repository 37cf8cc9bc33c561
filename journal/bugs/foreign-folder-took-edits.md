# Another cluster's folder acknowledged edits behind a cut

Status: fixed in part. The rest is [a limit](../../docs/faults.md), and [an import](../importing-a-folder.md) saves the edits.

## How it showed

A node was started on a folder of another cluster while it reached nobody. It acknowledged edits, and closed once it
reached the others. The edits stayed in that folder, and no list of the running cluster ever showed them.

## Cause

Only the nodes that the config names could say that the folder was foreign. Their silence passed for an ordinary cut.

## Fix

A folder now notes a digest of the secret that it serves under. If it starts under another, and at another address, it turns clients away until it
has heard from a node of its own cluster. At first a new secret alone did that. But then a replica refused fresh edits behind a cut after a routine change, which the brief forbids.
The price is that a folder from before a restore, at its old address, is no longer closed by a new secret. An import saves what it takes.

A folder from before an accepted loss used to erase the shards that were given up, with any edits that it had taken behind a
cut since. It now first copies them, with its log, to a data folder `given-up-N` inside it, which only an operator deletes.
If it cannot, it refuses to start. So no such edit is destroyed, though none reaches the cluster.

**What is still open.** A folder of another cluster with the same secret, as from before a restore, shows no sign. Nor does
one from before an accepted loss. Behind a cut each has the same files and hears the same silence as if no restore or loss had happened,
and then it must take edits. Nor may another cluster take them in later.

After a loss the cluster is the same, so we tried to bring the edits back: the folder kept every edit that no turn had agreed on,
and merged them as it would those behind a hole in its log. On real processes, adds, removes and plain decreases from its store did arrive. But an edit
names the turns that its author had seen, and the cluster has used those numbers again. Edits from the log waited for turns that were
not coming, and meanwhile their lists gave `behind` at that node and `not_all_heard` elsewhere.
By our reading, a decrease could also pass for later than a checkout that came after it, and take from a new add. The attempt was not kept.

We also tried closing a folder whose map knows none of the addresses in its config. That was undone: the first node to start
after a whole cluster has moved looks just the same, and it stopped taking edits.

## Test

The two tests named `a_folder_under_a_new_secret`, and the end of
`a_folder_from_before_an_accepted_loss_drops_those_shards_and_brings_back_the_rest`.
`the_edits_that_a_folder_of_an_earlier_cluster_takes_behind_a_cut_can_be_imported` shows what is left, and [its remedy](../importing-a-folder.md).

## Cost

After a change of both its secret and its address, a node serves nobody until it has met one other. The folder has one more small file. One of an
older build has none, so its first secret is not judged. A folder that returns after a loss needs room for the copy.
