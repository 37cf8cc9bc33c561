# Past `remember_mib`, a removed add was bought through its other copy

Status: fixed from format 5 on.

## Who found it

A model that checked a random record of requests.

## How it showed

The history of [the full token](full-token-let-a-removed-add-be-bought.md) ended in a wrong receipt again, once the majority had given up on the cut-off replica.

## Cause

Two places took the cut for what every replica has: the shard's stability, and each object's `passed`. A cut that leaves a replica out is not that. So doubts ended, and tokens named nothing.

## Fix

Both keep the last cut that left nobody out, and doubts and names go by that.

## Test

`tests/cases/ledger-06`, and `a_collection_that_leaves_a_replica_out_ends_no_doubt_and_drops_no_name`.

## Cost

An object that is collected meanwhile stores one more version vector. Tokens stay as long as in any other cut.
