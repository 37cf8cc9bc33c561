# Fixes that broke something else

Models that read the latest fixes, and tried them on real nodes, found these. All are open, and each case is expected to fail. No repair has been tried yet.
Each fix stays, since the bug that it ended lost an edit or gave a wrong answer. [One other was repaired](bug-late-decrease-disputed-a-sum.md), and [one taken back](bug-retried-remove-after-a-settled-claim.md). Those of the libraries' sessions were [repaired together](invariants-of-a-session.md).

| Case | Cause | Lead |
|---|---|---|
| `afterfix-72` | The fix of `quorum-01` remembers 8,192 `brief` steps. Beyond those, a repeat takes an equal quantity for no change | Where it does not remember, give the repeat no sight |
| `afterfix-71`, which depends on timing and so is only in the history | Since `edits-35`, an unverified disk takes a writer's old id, without the note that it was new. A watermark of format 4 then makes it a possible repeat | |
| `afterfix-80` | Each refused id from ahead now adds an interval to the list's expired times, and past 64 the gaps are filled | Refuse such an id without a barrier |
