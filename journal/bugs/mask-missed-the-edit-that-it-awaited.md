# An erased edit went on waiting for one that had come

**How it showed.** Histories of `rebound_edits`, such as seeds 338 and 709, kept garbage after an erase until their waits lapsed, 31 days later. No text stayed and no answer was wrong.
[A loosened check](../looser-checks.md#the-last-collections-of-the-lattices-histories) hid it.

**Cause.** An edit said `await_after`, and was erased while it waited. Its mask looked for the awaited edit only among the masks. An awaited edit that is not dead stays in its item's pile,
which a mask cannot name: a `remove`, for one, or a `put` of another field. The collection dropped it there, and the mask never learnt of it.

**Fix.** While a list is erasing, a collection of format 6 first finds the awaited edits that are old, in whichever pile (`arrived_while_erasing`).

**Tests.** `an_erased_edit_stops_waiting_once_the_awaited_one_has_come`, and the searches, whose last collections are on day 0 again unless something was awaited in vain.

**Cost.** One more reading of the list's rows in each such collection, and a second if any row awaits an edit. It was not timed.
