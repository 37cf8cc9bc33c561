# Flooded streams kept a starved node from answering the others

Status: this cause is fixed, but both profiles [failed again](../audits.md#all-profiles-on-56d4c50) on a new seed.

## How it showed

In the audit's `overload`, forty pipelines flood a node that has about an eighth of a core. Other clients' requests got no answer for 9 s, and were not shed either.

## Cause

Those requests had not been read, so no queue looked late. A pipeline's task gave way only when the runtime's budget ran out, after 128 slices of 1,024 requests.
That is more than its window of 2 MiB holds, so each flooded stream took its whole window in each round of the thread.
And the flood's requests have a tag of zero, which protobuf leaves out. Only those that began with a tag were turned away unread.

## Fix

A pipeline with more than a slice at hand gives way after each, and any request but a ping can be turned away unread. The two were not measured apart.

## Test

`tests/audit/run --profile overload --seed 600599 --seconds 45`, on four busy cores, had 151 late answers before and none after. `overload_moves` was clean too. Each was one run.

## Cost

One look at the sockets for each further slice of a long batch.
