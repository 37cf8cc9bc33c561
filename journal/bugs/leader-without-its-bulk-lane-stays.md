# A leader that could not fetch edits was not replaced

Found by seed 420005361 on `6152f31e`. Claims wait, and nothing is lost.

**How it showed.** 70% of the frames in the bulk lane to and from a shard's leader were lost, while its heartbeats and other lanes passed. Three regions with sound links among them answered `unknown` for 14 s.

**Cause,** from the trace and by reading. The leader lacked edits that the claims needed, and asked for them. The answers were long, so they travelled in pages, by the bulk lane: 102 announcements reached it, and 5 pages.
Followers [give up a leader that loses frames](leader-that-loses-most-frames-stays.md), but watch only the order lane, which was sound.

**Left.** No fix was tried. A leader could step down when its own fetches have made no progress for seconds. A real network seldom harms one lane alone, and the seed's limits were tiny, so that even a short list took pages.

**Test.** `known_issue_a_leader_that_cannot_fetch_pages_is_replaced`.
