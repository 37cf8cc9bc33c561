# Nodes that a restore forgot never looked around

## How it showed

The three founders of a 54-node cluster were restored in place, and the nodes that had joined ran on. 25 s later many
still served, and 65 of 72 items had a winner in each cluster.

## Cause

A node asked who was at its members' addresses only after it had lost a neighbour. In a region of over 16 nodes, its
neighbours are only those that share its shards, and none of them need be a founder.

## Fix

Every round of the scout, at most five seconds apart, now asks at one address from the config and at one of the oldest
members. Any answer but that of its own cluster, or none, leads to the full look.

A forgotten node still serves for those seconds, and for good if it cannot reach the new cluster. Only a lease on
serving could end that, and a cut-off replica must take edits.

## Test

`tests/cases/members-05-large-cluster-outlives-a-restore`.

## Cost

Two inquiries from each node every five seconds, each on a new connection. With 1,000 nodes and five founders, that is
about 45 a second at each founder (calculated, not measured).
