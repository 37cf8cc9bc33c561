# The checker demanded an edit of which every copy was destroyed

Found by `trellis-sim --seed 2588` in commit `6108112b`. **The fault is the simulator's, and the store lost nothing that it could have kept.**

**How it showed.** An acknowledged add was missing from the final reads. Holes had taken it from all five logs, the last at 4.5 s, and no store had it. The cluster reported the loss, and the simulator accepted it.

**Cause.** The checker takes a read at another node for a second copy. So `excuse_edit` marks such reads with `DiskDamaged`, when their copy is gone too.
But to the checker that only means that the copy *may* have rotted, and two such copies on different nodes count as a safe one (`note_spread`). Here two other nodes had shown the add.

**A first fix, not taken** (`47bbb618`), marked those reads with `DiskLost`. That excuses more than is promised. Such a read stops counting as a copy of *every* edit that it showed,
and to the checker the node has then gone back to an older disk, which excuses other things too.

**Fix.** The simulator names the edit, by a fault of its own, `CopiesDestroyed`. It still does so only once the edit is in no log and no store. Earlier reads then prove nothing of that edit.
The fault names it by node and time, so the same goes for every other edit that was under way at that node at that moment, in any list. For those the check is a little looser than before.
A later read that shows such an edit makes it safe again. No read is marked as damaged any more, so the check is stricter than before for the list's remaining edits.

**Tests.** `an_edit_that_two_peers_have_shown_is_reported_lost_once_it_is_in_a_hole_of_every_log` fails without the fix. `an_edit_whose_copies_were_all_destroyed_excuses_no_other` pins its limits.
