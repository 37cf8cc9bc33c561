# An id from far ahead ran if it came during an election

Found by a model that read the code.

**Cause.** Such an id is refused only while the replica has a leader, since only then is its clock a majority's. But offers also go to a candidate, which keeps them.

**Fix.** The request waits for the election to end, and is then judged.

**Test.** `an_id_from_far_ahead_is_not_offered_to_a_candidate`. **Cost.** None for other ids.
