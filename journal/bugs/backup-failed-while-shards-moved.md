# A backup failed while the cluster grew

Status: fixed.

## How it showed

A node joined in every region during a backup. No node failed, but the backup did.

## Cause

It asked only the replicas of its first survey, and all five had given some shard up.

## Fix

After a failed copy it fetches the map again, at most once a second, and asks the new tenants too (`backup/src/replicas.rs`).
A second survey is not needed: whoever makes a copy first comes up to the reaches of the first.

## Test

`tests/cases/stress-02-backup-fails-while-the-cluster-grows`.

## Cost

None while every copy succeeds.
