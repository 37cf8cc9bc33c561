# The Rust client sent calls to another cluster at a dead member's address

Status: open in part

## How it showed

A tester of the operator's tools found it. West was dead, and a backup was restored on its machine as a rehearsal: one node, with
another name and cluster id, and no TLS. The command line was given only north's address. `trellis add --region west` was
acknowledged, and never reached the cluster. With north cut off, a claim moved on after `no_majority`, and Bob was told `won` for
Ann's milk. That happened in three runs of three.

## Cause

The client dials every address in the map, which keeps a dead member's. Nothing on a stream said which cluster was at its other end,
and any cluster takes a call without a token. The client also took any map with another cluster id, since it is meant to follow
a cluster that was restored in place. So a long-lived client could move over for good.

## Fix

A node names its cluster in the header `trellis-cluster` as it opens a pipeline, unless it is turning clients away. The client counts a
node of another cluster as down, and takes no map of another cluster, while it has a connection to a node of its own, or a first
dial is still under way. A node that a restore forgot keeps its connections, though it turns clients away. So while the client shuns a
node, it asks one of its own for the map every second, and one that refuses no longer counts.

**What is still open.** A client with no connection to its own cluster uses the other, and can adopt its map for good. That is how
it follows a restore. We did not go by the node's name, since a restored cluster may have new names and a rehearsal the old ones.
A node that names no cluster, as one of an older build or behind a gateway that drops the header, is used as before, and does not
hold the client to its cluster. A client that is given addresses in both clusters belongs to the one that answers first.
The Python and TypeScript libraries do not check which cluster answers.

## Test

`a_client_keeps_to_its_cluster_while_a_node_of_it_answers` and its neighbours in the client's `pipeline/tests.rs`, and
`a_pipeline_names_the_cluster_that_the_map_names` on real nodes.
`known_issue_a_client_that_reaches_none_of_its_nodes_keeps_out_of_another_cluster` shows what is open.

## Cost

One header for each stream, and no further round trip. After a restore, a client stays with the old cluster until its last
connection to an old node has ended: about 6 s if that machine vanishes, and for as long as a forgotten node serves on. Once forgotten nodes turn clients
away, the client needs about a second for each to notice.
