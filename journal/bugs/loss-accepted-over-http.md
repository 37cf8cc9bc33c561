# A loss that was accepted over HTTP voided no folder

Status: fixed

## How it showed

A test of the operator's tools found it. Two regions of three started without their volumes. `POST /v1/admin/accept-loss`, with no body, went to every node,
claims resumed, and Bob won the milk. One volume was then put back. It was not refused, and its node showed Ann as the holder.

## Cause

A shard that goes on after the loss of a majority uses its terms and turns again, so [its older copies must be void](../accepting-a-loss.md#when-what-was-given-up-turns-up).
Only the command decided which shards those are, and named them in the body. A node took no body for "none", and gave up every shard that was waiting.
The command could miss one too, if a node found out just after it had been asked.

## Fix

A request without a body is refused. So is one that fails to name a shard which waits for this word at that node. Each node lists those shards in its status, and the command
names them all, so running it again gets past that refusal.

Damage to a majority's logs can also need the mark, and only the command sees that. A body that is written by hand is therefore still unsafe, and the documents say so.

## Test

`tests/cases/operators-19-loss-accepted-over-http`. The command's narrow race has no test of its own; the case sends the `null` that it would send.

## Cost

A script that called the route without a body must run the command. `GET /v1/status` has the field `shards_to_give_up` while there are any.
