# A leader whose links were nearly blocked was not replaced

Found by seed 410000904 on `20a18e74`. Claims wait, and nothing is lost.

**How it showed.** Every link of a shard's leader carried 1,000 bytes a second, while its heartbeats passed. Three regions with sound links among them decided no claim for 14 s.

**Cause,** from the trace and by reading. A follower gives its leader up once a probe takes 2 s longer than it should (`BLOCKED`). Here they took about that long, and often less. A claim needs several such trips, since entries travel in pages.
Two followers asked for pre-votes now and then, but never had a third with them.

**Left.** No fix was tried. A lower limit would also replace leaders whose links are merely full. A follower could go by its own offers that time out, and not by probes.

**Test.** `known_issue_a_leader_whose_lanes_are_nearly_blocked_is_replaced`. With 500 bytes a second the leader is replaced.
