# Queued adds went to a large rehearsal, and never to their own cluster

Status: fixed. It was found by a model that went through the known issues.

## How it showed

A rehearsal at most of a client's addresses [looks like a restore](stored-edit-spent-on-another-cluster.md).

## Cause

The outbox sent its adds there, and dropped them.

## Fix

It keeps them, and queues them again if it ever shows their own cluster's list. To move them to `failed` would have cost every offline device its adds after a real restore.

## Test

`test_adds_that_went_to_a_rehearsal_at_most_addresses_reach_their_own_cluster_too` in the conformance suite.

## Cost

After a real restore they stay in the store. Edits that are queued while the view shows the rehearsal's list still go only there.
