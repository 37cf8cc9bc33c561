# A leader that lost most of its frames was not replaced

The simulator found it: seed 95001066 on `48923164`.

**How it showed.** 70% of the leader's frames in the order lane were lost, while its heartbeats passed. Three regions with sound links among them answered `unknown` for over ten seconds.

**Cause.** A follower gave its leader up only if no probe came back for two seconds. Three of ten did, and at once. A claim needs several of the leader's frames in a row, and each is repeated only after a pause.

**A failed attempt.** Each follower counted the probes that it sent in doubt, less two for each that came back, and took 20 for a blocked lane. The seed was then clean, but the story was not.
A follower probed only while its own claim waited or another asked for its vote, so they reached that count one at a time, and no majority agreed.

**Fix.** One lost probe begins a count, and the lane is probed for as long as an eighth are lost (`host/probe_loss.rs`). Once 16 of the last 32 are, it counts as blocked until the count ends.
A probe is lost only if a prompt one overtakes it, so a leader that is late or a link that is full shows no loss.

**Test.** `a_leader_that_loses_most_frames_is_replaced`, at 55, 70 and 90%. It was not tried on real links.

**Cost.** Ten probes a second on a lane that loses frames. Finding the loss takes about three seconds.
