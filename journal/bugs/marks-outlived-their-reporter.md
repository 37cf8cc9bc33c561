# Marks of blocked ways outlived the process that had reported them

Found by a model tracing failing seeds: 430002843 on 5a63d1f7. It was not run on real processes.

**How it showed.** A restarted node took no claims for 5 s, beside three peers that voted.

**Cause.** It had marked two ways to a peer as blocked, and told that peer, which kept the marks for their 30 s. The new process knew nothing of them. So it sent directly, and the peer answered through a slow relay.

**Fix.** A node drops a peer's reports when that peer's life changes. The seed then rejoins in 0.5 s.

**Test.** `both_ends_take_the_same_way_after_the_one_that_found_a_link_blocked_has_restarted`.

**Cost.** If the link is still blocked, the restarted node must find that again, which takes 1.5 s.
