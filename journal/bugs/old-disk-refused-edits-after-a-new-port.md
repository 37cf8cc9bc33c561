# An old disk refused edits behind a cut after a change of its peer port

Found by the `operator` scenario, in 5 of 80 runs.

**How it showed.** A node got back a disk from before its peer port had changed, and started behind a cut. It answered `no_replica` until the heal. It showed only when those two faults, which have a track each, fell within a few hundred milliseconds. Runs on starved cores never got that far.

**Cause.** Copied files at another peer address pass for [a second copy of a running node](copied-folder-took-unseen-edits.md).

**Fix.** A node on the same host, with both of the client addresses that its map has, is where its clients look for it. It is now treated like one at the same peer address. The scenario is as it was, and then passed 85 runs of 85. Its test now prints the violations before the timeline.

**Test.** `a_disk_from_before_a_new_peer_port_takes_edits_behind_a_cut`.
