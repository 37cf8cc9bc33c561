# A backup passed for whole though a majority had lost its disks

Status: fixed

## How it showed

A test of the operator's tools found it. East was cut off while Ann won the milk. West and central then started on empty or old disks.
The shard rightly ordered nothing, and `trellis status` said why. But a backup copied east, and exited with 0. After a restore, Bob won the milk too.

## Cause

A copy counted as whole if it had all that each replica said it had. An empty or old disk says that it has little, which any copy covers.

## Fix

A survey also says in which shards the node has settled, and so has back all that its seat ever promised. Every claim is on a majority, so a backup
is whole only if, in each shard, the regions that have not settled are a minority. Otherwise they are named, and it exits with 3.
It surveys again for up to ten seconds first, since that is also how a sound cluster looks just after a start.

To ask only whether a replica knows of a loss would not do: old disks behind a cut have yet to find out.

If a majority is on old disks, and no later trace of them is left anywhere, they settle. The cluster itself has then forgotten those claims, which
is beyond [its guarantees](../../docs/guarantees.md), and a backup cannot tell either.

## Test

`tests/cases/operators-17-backup-hides-a-lost-majority`, also with `OLD=1` and `HIDDEN=1`.

## Cost

The survey has one more field. A backup exits with 3, though it may lack nothing, while most replicas of a shard are catching up after a start, being repaired
or refilling, as after a restore of one region. It then takes ten seconds longer.
