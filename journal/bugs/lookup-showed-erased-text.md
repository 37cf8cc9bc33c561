# A lookup showed erased text to the erase's token

Found by a model that tried suspected bugs on real processes.

**How it showed.** A node was cut off during an erase. With the erase's token, it gave the whole receipt to a lookup, a repeat and `/receipts/0`.

**Cause.** Those three answered from the record, and never looked at the token.

**Fix.** If the token has a turn that the replica lacks, a recorded outcome is shown only behind a barrier, as one that may be withheld already was. All three go through `judge_id`.
To wait for the token as a read does would have refused a lost session its outcome, which is promised. The barrier brings every erase that exists, whatever became of the token's edits.

**Tests.** `a_replica_that_lacks_an_erase_shows_no_earlier_outcome_to_its_token`, and the case `leads-01`.

**Cost.** Such a request takes a round of consensus, and gets `no_majority` in a minority.
