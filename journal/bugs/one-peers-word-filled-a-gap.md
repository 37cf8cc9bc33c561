# One peer's word filled a gap in the log

A model that fixed [a like bug](dead-runs-report-filled-a-gap.md) read this from the code. A story then showed it.

**How it showed.** A hole in west's log took an edit that only central had. Central said that it had the edit, and lost it to a hole of its own before anybody had fetched it. No loss was reported, and a backup passed for whole.

**Cause.** Only the node that acknowledged an edit misses it, and that node forgot its gap as soon as one peer had reported a copy.

**Fix.** The gap stays until the edit is back at that node, or a majority reports it (`weigh_gaps` in `disk/salvage.rs`). A node that is leaving fetches nothing, so it waits for the majority, as its handover does anyway.

**Test.** `a_loss_is_reported_if_the_peer_that_could_fill_a_gap_loses_the_edit_too`, with a second hole, an emptied disk, and a mere restart. No seed saw it, since storms seldom harm a second log within that one catch-up.

**Cost.** A backup that is taken before the damaged node has caught up can say that it is unproven, if fewer than a majority have the edit.
