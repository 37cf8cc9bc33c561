# A snapshot carried a vote into a later term

The simulator found it: seed 2796 on `da1c87ba`.

**How it showed.** A node panicked, since its vote seemed to change within one term.

**Cause.** A snapshot raised the log's term, and kept the vote of the earlier term. If the replica had just rejoined, and not yet logged that term, its own vote then seemed to replace that one. No second vote was cast.

**Fix.** A higher term clears the vote (`RaftLog::skip_to`). That costs nothing.

**Test.** `a_snapshot_carries_no_vote_into_a_later_term`.
