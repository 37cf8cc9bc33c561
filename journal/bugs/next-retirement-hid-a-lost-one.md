# A list's next retirement hid a lost one

Left open by [an earlier fix](token-from-a-lost-history.md), whose author knew of it.

**How it showed.** Ann's token named a retirement that was given up in an accepted loss. She stayed idle until the list had retired origins again. Her reads and claims then ran without her lost edits, and she got no `session_lost`.

**Cause.** Retirements are compared by number, and the new one leaps past all lost ones. Nothing recorded where it had leapt from.

**Fix.** The object stores each range of numbers that it skips (`lattice/src/items/retired.rs`). That is part of the agreed step, so all replicas have the same, and any one of them can say `session_lost` by itself.
An add under such a token is still taken. Its answer keeps the lost number, or it would hide the loss from the session's next read.
The answer to a repeated claim or a lookup at first did hide it, as a model testing the fix found (`retest-60`). It now returns such a token as it came.

**Left.** A join of two tokens keeps only the greater number: `retest-60:HOW=join`. A node could refuse a request whose parts differ so, but an add must be taken, and its one token has no room for both numbers. From format 6 on, [an epoch](../epochs.md) closes that.

| Not built | Why |
|---|---|
| Call every older token lost once the list has retired again | It ends sessions that have lost nothing |
| Keep the ranges in the shard's record of losses | Each checkpoint writes all of that, and every list may have one |

**Tests.** `a_lost_retirement_is_still_missed_after_the_next`, and `runbook-03:LATER=1` on real processes.

**Cost.** About 11 bytes in a list that retires origins after an accepted loss, for each loss. Numbers leap only in format 5, so no older format changes.
