# The feed said that nothing was new when it could not know

Found by a model testing receipts on real processes, in three forms.

| How it showed | Cause | Case |
|---|---|---|
| Just after a long cut, a page was empty and its cursor had the time of now. A day later the receipt of the cut was gone, with no error | The replica reached a majority and its old leader, and had yet to learn that it was behind | `claims-01` |
| A node with a full disk gave empty pages for as long as that lasted | It reached a majority too, and dropped every Raft message | `claims-05` |
| A cursor that had caught up expired within the hour | A shard between leaders rightly left its time alone, but said that there was no more | `claims-03` |

**Fix.** A replica serves a page only with [a proof](../feed-that-knows-it-is-current.md) that it is current, and otherwise passes the request on. So every page that has no more also has the present time.

A full disk at first served no page at all, so a lone node's receipts could not be read (`afterfix-13`). It now passes a request on at once only if it is known to be behind.

**Tests.** Those cases, and the unit tests in `feed/proof.rs`. The simulator's reader compared the feed only in the end. It now demands of every last page that it has each checkout that was answered before.

**Cost.** A round trip for each page.
