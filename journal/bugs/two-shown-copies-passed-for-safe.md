# The checker demanded an edit of which every copy was destroyed

Found by `trellis-sim --seed 2588` in commit `6108112b`. **The fault is the simulator's, and the store lost nothing that it could have kept.**

**How it showed.** An acknowledged add was missing from the final reads. Holes had taken it from all five logs, the last at 4.5 s, and no store had it. The cluster reported the loss, and the simulator accepted it.

**Cause.** The checker takes a read at another node for a second copy. So `excuse_edit` marks such reads with `DiskDamaged`, when their copy is gone too.
But to the checker that only means that the copy *may* have rotted, and two such copies on different nodes count as a safe one (`note_spread`). Here two other nodes had shown the add.

**Fix, in commit `f8cfc586`, which the history keeps but the code lacks.** Those reads are marked with `DiskLost`, for the same instant. That still happens only once the edit is in no log and no store.
With that change alone the seed passes. It widens what the checker excuses, and has not been reviewed. Until it lands, any change of the traces can make a seed fail in this way.

**Test,** on that branch. `an_edit_that_two_peers_have_shown_is_reported_lost_once_it_is_in_a_hole_of_every_log` fails without the fix.
