# Edits that were queued during a rehearsal went only there

Status: fixed. It was left open by [an earlier fix](queued-adds-were-spent-on-a-rehearsal.md).

## How it showed

A rehearsal at most addresses looks like a restore, so an outbox showed its list. What was queued then vanished without a word when the real cluster returned.

## Cause

Only edits that had been meant for the old cluster were kept for it.

## Fix

The store lists its former clusters, and owes each every edit that another answers. On its return the increases are sent again under their ids.
The others go to `failed`. Bound to the old cluster's last list, they could take adds that the rehearsal's view had lacked.

## Test

`test_adds_that_went_to_a_rehearsal_at_most_addresses_reach_their_own_cluster_too` in the conformance suite.

## Cost

After a real restore the store keeps up to 1,000 edits, erased text included, until an edit is sent 30 days later. Beyond 1,000 only their count is reported.
