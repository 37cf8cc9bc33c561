# Another cluster's folder acknowledged edits behind a cut

Status: open in part

## How it showed

A node was started on a folder of another cluster while it reached nobody. It acknowledged edits, and closed once it
reached the others. The edits stayed in that folder, and no list of the running cluster ever showed them.

## Cause

Only the nodes that the config names could say that the folder was foreign. Their silence passed for an ordinary cut.

## Fix

A folder now notes a digest of the secret that it serves under. If it starts under another, it turns clients away until it
has heard from a node of its own cluster.

**What is still open.** A folder of another cluster with the same secret, as from before a restore, shows no sign. Nor does
one from before an accepted loss, whose new edits of the shards that were given up are erased when it returns. Behind a cut
each sees exactly what the right folder would see, and that one must take edits. Taking their edits in later is no cure
either: they build on turns that the running cluster has used for something else. Giving each cluster a secret of its own
closes the first case.

We also tried closing a folder whose map knows none of the addresses in its config. That was undone: the first node to start
after a whole cluster has moved looks just the same, and it stopped taking edits.

## Test

`a_folder_under_a_new_secret_takes_edits_behind_a_cut_only_once_it_has_met_its_cluster`.
`known_issue_a_folder_of_an_earlier_cluster_on_the_same_machines_takes_no_edits_behind_a_cut` shows what is open.

## Cost

After a change of the secret, a node serves nobody until it has met one other. The folder has one more small file. One of an
older build has none, so its first secret is not judged.
