# A doubt behind a gap never ended

Status: open. Found by the simulator, in one of 3,000 fresh seeds.

**How it showed.** All five replicas of a healed cluster answered a list's reads with `behind`, for as long as the seed looked.

**Cause.** [A doubt](bug-full-token-let-a-removed-add-be-bought.md) ends when the covered copy comes, or when every replica is known to have the row. The copy was lost.
The row was at every replica. But that is known only from their progress, and a hole had taken an earlier edit of the same origin, so no progress passes the gap. `accept-loss` does not help. That is by reading, and by a control without the hole.

**A failed attempt.** Counting agreed rows as everywhere, once all have applied the list's last entry, did not end the doubt of the story.

**Test.** `known_issue_a_doubt_ends_though_a_hole_has_taken_an_edit_before_its_row`. Its control is `a_doubt_ends_once_every_replica_has_its_row`.
