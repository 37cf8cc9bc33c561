# A replica never found a leader whose frames it had never had

The simulator found it: seed 3917 on `1d562574`.

**How it showed.** One replica answered `no_majority` for as long as the fault lasted, though its links to two others were sound, and those ordered.
Its link to the leader carried only heartbeats, and had done so since before that leader's election.

**Cause.** A replica tries ways round a lane only when something waits for it, such as a claim for its leader. This one knew no leader, so it doubted no lane.
It asked for pre-votes, which the others refused without naming their leader. The leader saw the lane blocked, but committed without it.

**Fix.** A replica that has known no leader for two seconds of one term probes its lanes to all the others, and goes round those that are blocked (`raft/election.rs`).
It does not do so sooner, since most elections end by then, and probes would add to full links.

**Test.** `a_replica_finds_a_leader_that_was_elected_while_only_heartbeats_passed_between_them`. It was not tried on real links.

**Cost.** Ten probes a second to each peer while an election drags on. Finding the leader takes over four seconds.
