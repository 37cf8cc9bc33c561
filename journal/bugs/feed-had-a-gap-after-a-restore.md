# After a restore, the feed skipped receipts

Found by a model testing backups on real processes.

**How it showed.** A reader took one page of a restored cluster's feed, and came back seven hours later. It never got a receipt that had been 20 hours old, and no error.

**Cause.** The cursor took its time from the page's stamps, as if they rose with the indexes. A restore numbered receipts by their lists' names.

**Fix.** The time comes from [the dates of all unread receipts](../feed-that-knows-it-is-current.md), in whatever order they are. And a restore numbers receipts by their stamps, or a reader would have to get through a whole day's before the oldest expired.

It does so only for a backup of format 5. At first it did for all, and a model that tried to break it restored one backup with two builds, whose replicas then disagreed on every index (`afterfix-11`).

**Test.** The case `tools-06`.

**Cost.** A reader with a backlog now and then scans the rest of a shard's feed.
