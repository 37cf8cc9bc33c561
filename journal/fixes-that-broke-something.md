# Fixes that broke something else

Models that read the latest fixes, and tried them on real nodes, found these. All are open, and each case is expected to fail. No repair has been tried yet.
Each fix stays, since the bug that it ended lost an edit or gave a wrong answer. [One other was repaired](bug-late-decrease-disputed-a-sum.md), and [one taken back](bug-retried-remove-after-a-settled-claim.md).

| Case | Cause | Lead |
|---|---|---|
| `afterfix-72` | The fix of `quorum-01` remembers 8,192 `brief` steps. Beyond those, a repeat takes an equal quantity for no change | Where it does not remember, give the repeat no sight |
| `afterfix-97` | A session adopts the text in an `Unknown`'s token as its own, and takes its answer whole. The fix of `devices-19` missed that | Mark an adopted text as foreign if its token is not the one beside it |
| `afterfix-95` | Since `devices-19`, the sender of another's decrease has seen it, but not the add beneath it | Let it not see a foreign decrease |
| `afterfix-96` | Since `devices-02`, a call that ends with `stale_token` is sealed with `only_seen` and its blind token, and each repeat gets that copy | Keep no first copy after `stale_token` |
| `afterfix-91` | `prepare` adopts its edit before it builds the text, which can now fail | Adopt it last |
| `afterfix-98` | Each carried call names all before it, and the bound of 64 is gone | Name only what the calls before it do not |
| `afterfix-93` | Since `devices-06`, each foreign text keeps a token, and over 64 turn rescues off | Join them |
| `afterfix-71`, which depends on timing and so is only in the history | Since `edits-35`, an unverified disk takes a writer's old id, without the note that it was new. A watermark of format 4 then makes it a possible repeat | |
| `afterfix-80` | Each refused id from ahead now adds an interval to the list's expired times, and past 64 the gaps are filled | Refuse such an id without a barrier |
