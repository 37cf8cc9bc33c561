# A watch went silent when its shard left and came back

## How it showed

After `node remove` and a prompt `node add`, watches at that node no longer showed edits that a read there did.

## Cause

A worker tells its host once that an object is watched, and remembers that for as long as reads keep coming. Erasing the
shard replaced the replica, and its set of watched objects with it.

## Fix

The set outlasts the erasure. Only the worker takes an object out of it.

## Test

`watches_outlast_the_erasure_of_their_shard` in `crates/replica`, and
`tests/cases/members-11-watch-deaf-after-a-reversed-move`.

## Cost

None.
