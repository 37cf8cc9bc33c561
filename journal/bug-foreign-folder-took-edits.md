# Another cluster's folder acknowledged edits behind a cut

Status: open in part

## How it showed

A node was started on a folder of another cluster while it reached nobody. It acknowledged edits, and closed once it
reached the others. The edits stayed in that folder, and no list of the running cluster ever showed them.

## Cause

Only the nodes that the config names could say that the folder was foreign. Their silence passed for an ordinary cut.

## Fix

A folder now notes a digest of the secret that it serves under. It turns clients away until it has heard from a node of its
own cluster if the secret has changed, or if its map knows neither its own address nor any that the config names.

**What is still open.** A folder of an earlier cluster with the same secret and addresses, as from before a restore, fits
its config in every way. So does one from before an accepted loss, whose new edits of the shards that were given up are
erased when it returns. Behind a cut each sees exactly what the right folder would see, and that one must take edits.
Taking their edits in later is no cure either: they build on turns that the running cluster has used for something else.
A new secret with each restore closes the first case.

## Test

`a_folder_of_another_cluster_with_the_same_name_and_secret_is_refused_or_serves_nobody`, which used to expect the edit to be
taken, and `a_folder_under_a_new_secret_takes_edits_behind_a_cut_only_once_it_has_met_its_cluster`.
`known_issue_a_folder_of_an_earlier_cluster_on_the_same_machines_takes_no_edits_behind_a_cut` shows what is open.

## Cost

After a change of the secret, or a move of all the machines that its config names and of itself, a node serves nobody until
it has met one other. The folder has one more small file. One of an older build has none, so its first secret is not judged.
