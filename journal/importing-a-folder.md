# Importing a folder

## The problem

A folder from before an accepted loss or a restore, or another cluster's, may have the only copy of acknowledged edits. It cannot rejoin, since its turns
have numbers that the cluster has used again. Its edits could be read, but never reached the cluster. [Two earlier attempts](accepting-a-loss.md#the-edits-of-such-a-folder) ran inside the start, and one gave a second winner.

## The design

`trellis import` copies the folder, and lets a host with no peers recover the copy. That replays the log, so an add comes with its claim, and edits behind a hole come as shadows.
Each list goes whole to one live replica. That makes a delta of the rows whose dots it has never had, logs it as a fetch, and touches the list, so that its peers fetch it too.
The replicas have no new message and no new log record.

## What was weighed

Only the chosen column was built. The rest is reasoned.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How edits are named | Their own dots | Client calls under their ids; shadows | Ids expire after a minute, so a second run would count again. A shadow that an earlier salvage made would hide the very edit that it had lost |
| Which edits | All that the cluster lacks | Only the unagreed | Any claim agrees on its whole list. After a restore, most edits since the backup would have stayed behind |
| Edits that a claim or checkout took there | They stay behind, and are printed | Importing the claim | The cluster may have given that item to another since. Without the claim the add could be won twice |
| Sums | Only if the two copies have no edit in common | Always | A sum does not say what is in it. A counter at 100 in the backup and 110 in the folder would come to 210 |
| Who must answer | Every node, settled | A majority | A dot whose row is left out still counts as seen. A replica that was away with that row would differ for good |
| Where "imported" is noted | At the node, by a fingerprint | In the folder | It may be read-only, or a copy on another machine |

## A wrong guess

A `given-up-N` has the whole log, but only some of the store. The first version called each one damaged, and pieced together parts of the other shards' lists from the log.
Such a folder now says which shards it was made for.

## What it did not do

[A later design](imports-in-doubt.md) has replaced the rules for removals, claims and sums.

- A removal that the folder has collected is gone, so the cluster keeps that item. It is printed as a difference.
- A claim that the folder had only witnessed, and not applied, is not seen. Its item's adds come without it.
- An edit that was also sent to the cluster, and that was removed and forgotten there, comes back. That is the limit of any [given-up disk](../docs/faults.md).
- A node with a hole in its log still [waits for every region](bugs/leaving-node-erased-its-loss.md) before it leaves. An import lets an operator end that wait without a loss.
- Shards are read one after another, and every list is sent, changed or not.
