# An answered checkout was lost, though three disks held it

## How it showed

The whole cluster lost power just after a checkout had its receipt. West had a hole where its hold had been, and east's hold was in a last write that passed for torn.
West adopted nothing, was elected, and gave the turn away again (seed 7007013 of `861fd06`, with `clock-leaps` and `ageing`).

## Cause

East had merely restarted, and that it lacked the hold was taken for proof that the offer had not been decided.

## Fix

Only a peer that counts refutes a hold (`life/adoption.rs`). This is part of [the rule for two old disks](two-old-disks-forked-lists.md).

## Test

`a_log_with_a_hole_adopts_a_hold_that_one_restarted_peer_lacks` in `crates/sim/tests/rules/restarting.rs`.

## Cost

After a restart of most regions, an offer that was not decided is more often adopted and then recovered. Its client was told `unknown`, so that is allowed.
