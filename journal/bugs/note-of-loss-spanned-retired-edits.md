# A session was called lost, since a note of loss spanned its retired edits

Found by seed 410012157 on `5b1e9b8f`. The answer was wrong, but nothing was lost.

**How it showed.** Two stores were corrupted. A read then got `session_lost`, though all five replicas had every edit of its token.

**Cause.** A repair notes as lost whatever the shard has counted and no copy of the list's vector has. That vector had just retired two origins, so the note spanned them from their first dot.
The token still named them. `can_show` believed the note, the peers had nothing to add, and the origins' runs had ended.

**Fix.** A list of format 6 records the last dots of the origins that it has retired. `can_show` now believes that record before any note, just as it believed the vector before the retirement.

**Left.** The record cannot tell of origins before its latest eight, nor in a list that first retired some before format 6. The note then still decides, as `known_issue_a_note_of_loss` shows.

**Test.** `a_note_of_loss_does_not_take_an_edit_that_the_object_has_recorded_as_retired`. With that change alone the seed passes.
