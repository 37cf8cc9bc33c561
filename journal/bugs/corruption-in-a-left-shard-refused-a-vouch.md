# Corruption in a shard that a node had left made it refuse `vouch`

Found by seed 2004, on an unpublished forerunner of commit `6108112b`. The seed passes in that commit itself. Owed answers play no part in it. Nothing is lost.

**How it showed.** A node had handed one shard to an incoming node, and its file of that shard then became unreadable. After a restart another of its shards, which was sound, waited for `vouch`. The node would have refused.

**Cause.** Corruption in the store is no sign of an old disk, but a refill is, unless the seat is new. A replica that leaves its seat resets its `DiskState`, and so counts as refilling.
`has_lost_something` ignores a refill without a seat, and `has_only_rot` did not. So any corruption in such a shard passed for an old disk, which goes for all of the node's shards.

**Fix.** `has_only_rot` ignores a refill without a seat too. So the node now takes `vouch` exactly when it would without the corruption. A hole in its log, or any sign of an old disk, still refuses it.
What the node hands to the incoming one still rests on `intact_tenancy`, which has not changed.

**Test.** `corruption_in_a_shard_that_a_node_has_left_does_not_make_it_refuse_a_word` fails without the fix.
