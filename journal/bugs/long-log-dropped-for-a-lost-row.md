# Over 4,096 logged claims of a rotten list were all dropped

Known by reading since [an earlier fix](claims-trimmed-before-the-word.md).

**Cause.** Entries wait in memory for a row that is lost, and a bound dropped them all. A hot list has more than that in the log at any start. If its row had rotted everywhere, `accept-loss` could keep none of them.

**Fix.** The bound counts only entries that came after the start. Those are from a leader that has the list, so a peer can supply them.

**Test.** `a_lost_row_keeps_every_entry_that_the_log_had_for_it`.

**Cost.** Until the repair, memory and each checkpoint hold as much of that list as the start has replayed.
