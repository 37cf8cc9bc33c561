# Two nodes kept to a way round that lost most frames

[Two seeds](five-seeds-with-holes.md#not-mended) of the simulator showed it. They have shifted since, and were not replayed.

A way that has carried only heartbeats is avoided for 30 s, in favour of any other. The other is left only if its probes fail too, and on a way that
loses most packets one gets through now and then.

A way that loses about half or more now ranks like one that failed 5 s ago (`mesh/src/blockages.rs`). So the blocked way is tried again after that time.
If it is still blocked, that costs two or three seconds of a way that was of little use.

The test is `a_blocked_link_is_soon_tried_again_if_the_only_way_round_loses_most_frames`.
