# After a loss of most disks, given-up operations ran again

Found by a model testing the operator's tools.

**How it showed.** East was cut off while a list was erased and another checked out. The other two disks were lost, and the loss was accepted. Repeats under the same ids then ran again, and took adds from after the loss.

**Cause.** Only a list that began a new lineage barred earlier ids, and only a list that is known to be damaged does. With most disks empty, none is.

**Fix.** In format 5 the shard stores when it gave up disks, log entries or nameless lists (`repair/given_up.rs`). Any earlier id without an outcome then expires. The time spreads with the record of losses, and a backup carries it.

If that time turns out to be ahead of the clocks, ids of the present run.
At first the word alone set it in a shard that was pooling entries. Ids then expired in 3 of 500 seeds with `early-acceptance` where no entry was given up.

**Tests.** `runbook-01`, and the stories in `given_up.rs`.

**Cost.** An operation that was in doubt at such a loss gets `id_expired` even if it never ran, and a lookup says that in place of `not_found`.
The simulator allowed that answer only on lists with a new lineage, so its allowance had to be widened to such shards. `members-08` retried ids from before its loss, and now takes new ones when told to.
