# The Rust client sent calls to another cluster at a dead member's address

Status: open

## How it showed

A tester of the operator's tools found it. West was dead, and a backup was restored on its machine as a rehearsal: one node, with
another name and cluster id, and no TLS. The command line was given only north's address. `trellis add --region west` was
acknowledged, and never reached the cluster. With north cut off, a claim moved on after `no_majority`, and Bob was told `won` for
Ann's milk. That happened in three runs of three.

## Cause

The client dials every address in the map, which keeps a dead member's. Nothing on a stream says which cluster is at its other end,
and any cluster takes a call without a token. The client also takes any map with another cluster id, since it is meant to follow
a cluster that was restored in place. So a long-lived client can move over for good.

## Test

`known_issue_a_client_keeps_to_its_cluster_while_a_node_of_it_answers`, in the client crate.
