# The operator's commands believed whoever answered at a node's address

Status: fixed.

## How it showed

A tester of the operator's tools found it. The map keeps a dead node's address, and every old address while it has no majority. If another node then starts there, as with addresses that are handed out anew:

- `vouch --node west-1` gave its word to west-2, which ran on an old snapshot. 20 of 32 items got a second winner, in 3 runs of 3.
- `accept-loss` counted one damaged disk twice, and went on without a sound node that was only switched off. Its edits on 20 lists never reached the cluster.
- `status` showed a dead node as well, and `--verify` compared another with itself.

## Cause

The commands never looked at whose answer they had got.

## Fix

They ask for a node's status through `Admin::status`, which takes another name for no answer. `--verify` does so before it compares. `vouch` now also follows a node to the address at which its peers have seen it, as `accept-loss` did.

What it cannot tell apart: two machines that go by one name, also in different clusters, and a change of address in the moment between the question and the word.

## Test

`tests/cases/operators-29-vouch-goes-to-whoever-has-the-address` and `operators-30-dead-node-is-answered-for`. The tester's script for `accept-loss` passes too.

## Cost

`status --verify` and a backup first ask each node for its name, which takes up to 3 s more if one hangs. A replaced machine that has not yet learnt its new name counts as not answering.
