# An acceptance that had done its work was resumed after a restart

The simulator found it, in seed 3213 `--with upgrade` on the day that feature was added. The format played no part.

A loss of log entries was accepted, and a leader carried that out. It restarted half a second later, before the checkpoint that takes the acceptance out of the store, and so took it up again.
As the next leader it waited to hear every seat, as an acceptance must. One region was down, and four connected regions ordered nothing on that shard.

A start now leaves the acceptance of entries alone if its log shows that a later term was opened, with nothing left to propose again.
Asking only whether the present term is open would be wrong: while no leader can be elected the term does not rise, and the operator's word would be lost at each restart.

The test is `a_start_does_not_resume_an_acceptance_of_lost_entries_that_a_leader_has_since_carried_out`. A checkpoint that is cut between that commit and the next tick still resumes it, which only waits.
