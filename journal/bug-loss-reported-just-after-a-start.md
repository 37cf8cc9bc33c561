# A loss was reported just after a start, though a whole copy was left

Status: fixed

## How it showed

In one seed, rot took a list at all replicas but one, and all restarted. Within a second, `status` reported the list as lost, which invites a harmful `accept-loss`.

## Cause

A restart forgets how far the log is committed. The replica with the whole row had the last entries in its log, and was waiting for a leader's word to apply them.
Asked meanwhile, it said that it was behind. So had every other.

## Fix

For its first three seconds, a replica whose log goes beyond what it has applied does not say that it is behind. It is asked again.
If no leader is elected by then, the report can still come. It ends by itself once that replica has applied its log.

## Test

`no_loss_is_reported_while_a_restarted_replica_waits_to_apply_its_own_log`, in `crates/sim/tests/bugs/logs.rs`.

## Cost

A true loss can be reported up to three seconds later after a start.
