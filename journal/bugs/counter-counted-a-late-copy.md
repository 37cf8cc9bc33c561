# A counter counted an addition twice

Status: fixed from format 5 on. Found by [a model that tried to refute the limits](../limits-tried-again.md).

**How it showed.** A destroyed or copied disk returned with the repeat of an addition that the others had totalled.

**Cause.** A list [disputes](returning-disk-miscounted.md) such a row's item. Counters were left out, since they have no `set` that would end that.

**Fix.** A counter keeps up to 4,096 of its callers' ids whole, so a merge spends the copy. That leaves ids that a node made, those that are over 30 days old, and a busy counter's. With no such bound they crowded out writers' ids, as a model that tested the fix found.
Such a copy disputes the counter: reads, takes and resets get `behind`. An addition of 0 at a replica that has the dispute ends it, and lets the copy count.
A reset could not end it, since its outcome tells the value.

**Test.** `tests/cases/edits-37`, `a_counters_add_counts_once`, and `a_counter_that_cannot_recognise_a_late_copy`.

**Cost.** 11 bytes for each of those, where it took 4.
