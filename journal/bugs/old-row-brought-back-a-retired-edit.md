# An old row brought a retired edit back

Found by the simulator, in [seed 8620736](../two-seeds-of-counting.md).

**How it showed.** A replica with an old row was repaired from a peer that had lost its base. It merged an edit that the peer's copy had retired, and the replicas' version vectors then differed for good.

**Cause.** Only a shard's `have` tells a retired edit from one that never arrived. The peer had none, and its silence passed for "never arrived".

**Fix.** The repair takes no such copy while its sender is refilling, unless some peer's copy shows that the edit stands. If no other source has the turns, the list is reported as lost. `accept-loss` then takes for retired what is known to have spread, or was stored with no note that it had not. It keeps the rest.
The other direction had the same mistake: a replica without its base now takes no edits from a peer's lost row that lacks a retirement.

To drop such edits at once was rejected: an empty disk refills too, and one cut would then lose an edit that had not spread.

**Left.** Once every replica has lost its base, a refill ends with no `have` that counts the edit. Its item is then [disputed](../removed-item-on-an-old-disk.md).

**Tests.** The two in `repair/old_edits.rs`.

**Cost.** Such a list waits for its source's refill, or for the operator.
