# A doubt behind a gap never ended

Status: fixed. No release had it. Found by the simulator, in one of 3,000 fresh seeds.

**How it showed.** All five replicas of a healed cluster answered a list's reads with `behind`, for as long as the seed looked.

**Cause.** [A doubt](full-token-let-a-removed-add-be-bought.md) ended when the covered copy came, or when every replica was known to have the row. The copy was lost.
The row was at every replica. But that was known only from their progress, which passes neither a gap that a hole has left nor an imported edit.
A copy that had come and been retired passed for lacking, too.

**A failed attempt.** Counting agreed rows as everywhere, once all have applied the list's last entry, did not end the doubt of the story.

**Fix.** A request that meets a doubt already asks the peers for the list. If all have answered since the copy was first missed, and none holds edits back, the copy is given up (`crates/replica/src/spread/doubt.rs`).
That is noted only in memory, so a restart asks again. The leader asks for itself, unless the coordinator had all its edits.
At first it always did, and the simulator found a restarted leader that held up claims while a region was down (`a_leader_that_has_restarted_holds_up_no_claim`).

**Test.** `a_doubt_ends_though_a_hole_has_taken_an_edit_before_its_row`.

**Cost.** One round trip for the first request at each replica.

No progress covers an imported row either. Seed 500040 `--with backups,wrong-devices` on `93e9cec9` ended so, and `a_doubt_ends_though_an_import_has_brought_its_row` has that story.
