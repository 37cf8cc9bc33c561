# The repeat of a decrease that had no id took too little

Status: fixed while the nodes' clocks are right, and for any clock by [the flow](../decreases-as-a-flow.md) of format 6. Found by reading [the fix before](repeat-moved-an-edit-that-had-no-id.md).

**How it showed.** Milk 5 and a decrease by 3 came to 5, once the decrease was repeated on the other side of a cut.

**Cause.** A repeat must be placed above its first copy, which it cannot see, so it jumps to its id's time. But the first copy's side could be beyond that.
Each jump there added a quarter of a second, and went up to any id's time, also a fast device's.

**Fix.** A jump goes to the replica's own time, and adds a 64th of a millisecond. So no place passes the time, and a repeat is later than its first copy.

**Test.** `the_repeat_of_a_decrease_that_had_no_id_takes_as_much_whatever_ids_came_before`.

**What stays in format 5.** A jump under a clock that is ahead leaves the list's places ahead (`limit_a_decrease_of_format_5`). None of these was built:

| Way | Why not |
|---|---|
| Let the first copy speak wherever it is | It rises above adds that followed the repeat, and takes from them |
| Refuse a repeat until its first copy has come | There may be none, and a cut-off replica must take edits |
| Put the list's lead in the id | Exact. But the node that makes the id may not hold the list, and passes answers on unread. It would have to draw the id again. This is the one to try |
| The same, as a later time in the id | The row would not be collected until that time, which may be years away |
| The same, in the id's random bits | It has only 42 left. A rounded lead would fit, but would grow with each repeat |

**Cost.** None that is known.
