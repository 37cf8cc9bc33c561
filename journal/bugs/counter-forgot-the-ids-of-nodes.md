# A counter was disputed by any repeat of an id that a node had made, and then counted it twice

Status: narrowed from format 7 on. The rest is [a known issue](../../README.md#known-issues). It was found by a model testing old disks, and [had been called a limit](../looser-checks.md).

**How it showed.** An old disk returned with the repeat of an addition that had been sent without an id. The counter, which had had 100 additions, answered nothing. Adding 0 ended that, and it read 2,101 where 1,101 was right.

**Cause.** A counter kept its callers' ids whole while it had under 4,096, but those of nodes only as a watermark.

**Fix.** It keeps both whole while there is that room. The repeat is then spent, and nothing is disputed.

The first fix let both share one room, so 4,096 plain additions pushed out the callers' ids, which a model testing the fix showed on real nodes. Those now have 4,096 places beside.

**What stays.** Beyond that room, or after 30 days, the counter cannot tell a repeat from an acknowledged addition that only that disk has. Adding 0 lets it count. A way to say that it should not would be a new call, and was not built.

**Test.** `edits-37`, which no longer allows the dispute. It can pass without the fix, if the repeat spreads early, so `from_format_7_so_does_one_whose_id_a_node_made` has the same without a race. `known_issue_adding_0` shows the rest.

**Cost.** About 11 bytes on disk for each such addition, and at most 90 KB for a counter.
