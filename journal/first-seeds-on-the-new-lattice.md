# The first seeds on the new lattice

The lattice and the history checker were rewritten apart from each other, both from the guarantees. The simulator was
where they first met. Its sessions now send edits in five manners (no id, bare ids, as a library, as an outbox, with
numbers), with `after`, `answered`, fields and batches. Under tiny limits an item is summed beyond 6 standing edits,
so that short runs reach the sums.

Of the first 500 seeds, 12 failed. Over 7,000 seeds, on several builds, there were these causes.

| Seeds | What happened | Who was wrong |
|---|---|---|
| 498 | A decrease named an add in `after` that its node lacked and would have refused. It was placed below that add, and took nothing. | The store. The model had left this rule out. |
| 847 | Four clocks of five were 23 days ahead, and the list then refused young ids as expired. | The store: it dated its watermark by a majority. |
| 822 | A brief claim was first answered from the record, with a token that had not seen what it won. | The store. |
| 170, 416 | A resent edit's token dropped edits that the session had only from a `stale_token`. | The checker: a session is owed what it made or read. |
| 7, 25, 60, 296 and others | A restarted node whose time was ahead took young ids for old ones. | The checker; see below. |
| 1260 | An old disk said `stale_token` to a token that covered everything. | The checker; see below. |
| 2617 | A writer's id expired by a lower one of the same millisecond. | The checker: the rest of an id is random. |
| 11158 | Entries came out of turn after holes in all five logs. | Not traced. |

## Two things that no store can tell apart

**A fast clock, or a long stop.** A node restarts behind a cut, and its clock says that an unknown id is a day old.
Either the clock is a day ahead and the edit is new, or the node has an old disk and the others have counted the edit
and forgotten it. Taking it is wrong in the second case, so it says `behind` in both.
The first allowance went by the node's own clock. That was a wrong guess: 6 seeds of 1,000 still failed so, since a node
goes by the regions' vote where it has one. Now it goes by the furthest that its own region, or a majority, has been ahead.

**A retired add, or one that never spread.** A token stands for ended origins by a count of retirements. A disk from
before that retirement has an add of such an origin, and cannot know whether the count covers it. It says `stale_token`.

Only the simulator can grant either allowance. A recorded history gets neither.
