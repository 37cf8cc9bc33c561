# The Rust client sent calls to another cluster at a dead member's address

Status: fixed by [sealed edits and named clusters](../sealed-edits-in-libraries.md). The rest is as it stood before.

## How it showed

A test of the operator's tools found it. West was dead, and a backup was restored on its machine as a rehearsal: one node, with
another name and cluster id, and no TLS. The command line was given only north's address. `trellis add --region west` was
acknowledged, and never reached the cluster. With north cut off, a claim moved on after `no_majority`, and Bob was told `won` for
Ann's milk. That happened in three runs of three.

## Cause

The client dials every address in the map, which keeps a dead member's. Nothing on a stream says which cluster is at its other end,
and any cluster takes a call without a token. The client also takes any map with another cluster id, since it is meant to follow
a cluster that was restored in place. So a long-lived client can move over for good.

## Fix

None. **Tried, and undone** (`256f2ee`): a node named its cluster as it opened a pipeline, and the client shunned other clusters while it reached any node of its own. The script that found it passed.
But a second test showed that one forgotten old node then held a client in the old cluster after a restore. In a minute, 1,312 acknowledged adds went there and none to the new cluster, where the client used to move within 7 s.
And a quarter of new clients preferred an old node that had come back. A restore is the ordinary case, so that is worse.

Not tried: to go with the cluster that answers in most regions. The Python and TypeScript libraries use the addresses that they are given, and do not check who answers either.

## Test

`known_issue_a_client_keeps_to_its_cluster_while_a_node_of_it_answers`, in the client crate.

## Cost

Nothing was kept, so none.
