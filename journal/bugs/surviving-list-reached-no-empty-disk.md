# A list that outlived a total loss did not reach an empty disk

Found by the simulator: seed 720260 `--with holes,log-holes,total-loss`, one of 1,350 such seeds, on a build just before `b8dae809`.

**How it showed.** Rot took every base of a shard, and one disk was emptied. A list with eleven turns and no edit survived in one store. After `accept-loss`, four replicas showed position 11, and the emptied one 0.

**Cause, as far as the trace shows.** The list's index was 62, and the Raft log had begun again, so no listing included it. Such a list must be touched. The recount leaves a provisional one to its repair, and the repair touches it only under an acceptance.
The replica that had it drew a new origin before that repair ended. That is the mark of new damage, which ends the acceptance.

**Fix.** If the base was lost, a repair also touches a list that has more than the shard's progress counts. Checkpoints remember a lost base until the last repair has ended.

**Test.** `a_list_that_outlives_every_base`, which shows the missing touch and not the whole history.
