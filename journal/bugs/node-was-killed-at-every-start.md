# A node at its memory limit was killed at every start

Status: fixed. Found by a model following up earlier leads.

**How it showed.** With 220 lists of 3 MB and a hard limit of twice the budget, a node was killed up to 97 times in a row, with no client at work.

**Cause.** The replay read 256 lists at once, and a new leader's sweep 64 in a tick for each shard, whatever their size. Each start repeated the same reads.

**Fix.** Both come under [the grants](../grants-for-reads.md), like any load.

**Test.** `long_lists_wait_for_a_cache_that_nothing_can_leave_but_not_for_ever`.

**Cost.** A replay of long lists that overfill the cache goes on at four lists a second for each worker.
