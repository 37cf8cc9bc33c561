# The operator's commands believed whoever answered at a node's address

Status: fixed.

## How it showed

A test of the operator's tools found it. The map keeps a dead node's address, and every old address while it has no majority. If another node then starts there, as with addresses that are handed out anew:

- `vouch --node west-1` gave its word to west-2, which ran on an old snapshot. 20 of 32 items got a second winner, in 3 runs of 3.
- `accept-loss` counted one damaged disk twice, and went on without a sound node that was only switched off. Its edits on 20 lists never reached the cluster.
- `status` showed a dead node as well, and `--verify` compared another with itself.

## Cause

The commands never looked at whose answer they had got.

## Fix

They ask for a node's status through `Admin::status`, which takes another name for no answer. `--verify` does so before it compares. `status` follows nodes that have swapped addresses of the map. `vouch` follows none.

A second test broke the first form of this fix twice. `vouch` followed a node to any address, and so gave its word to an old copy of a folder, which it had never done: 32 of 32 items got a second winner.
And `status` called swapped nodes down. That test also showed an older fault: `accept-loss` voided folders of another cluster, whose node had a member's name and address. So both words now check the cluster's id too.
A third test showed that following only swaps still reached a copy at a dead member's address, so `vouch` no longer does that either.

What it cannot tell apart: two machines of one cluster that go by one name, and a change of address in the moment between the question and the word. `status` goes by the name alone.
By reading, `node add` and `node remove` do not check whose cluster answers.

## Test

`tests/cases/operators-29-vouch-goes-to-whoever-has-the-address`, `operators-30-dead-node-is-answered-for`, `operators-32-vouch-follows-a-copy` and `operators-33-word-goes-to-another-cluster`. The test for `accept-loss` passes too.

## Cost

`status --verify` and a backup first ask each node for its name, which takes up to 3 s more if one hangs. Nodes that have swapped addresses [must be vouched for by hand](commands-miss-nodes-that-have-all-moved.md) while the map cannot follow. A replaced machine that has not yet learnt its new name counts as not answering.
