# Timed claims take memory outside every budget

Status: open. No fix was tried. Found by a model testing timed claims.

**How it showed.** A million lists with one claim for a day each took a node to 303 MiB, with a budget of 256.

**Cause.** Every replica keeps each list's first deadline in two indexes, and every checkpoint copies them all into the shard's base.

**Fix to try.** Store the deadlines as rows in the order of their times, and keep only the nearest in memory. That needs a format.
Counting them against the cache would only refuse clients instead.

**Test.** `known_issue_every_timed_claim_of_a_stored_list_takes_memory`.
