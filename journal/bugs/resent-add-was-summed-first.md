# A resent add was summed before the removal that had seen it was resent

Status: fixed from format 7 on. It was found by a model [reviewing the flow](../review-of-the-flow.md), and left then.

**How it showed.** An add's only copy was lost. A later `remove` knew it only by its dot. The session resent the add, and the item was summed before the `remove` was resent. That got `token_too_old`, and everybody read the add in full.

**Cause.** A collection kept the waiting `remove`, but sealed and summed the rows beside it, one of which was the add's new copy.

**Fix.** An item is neither sealed nor summed while one of its rows waits for edits that it could not name. That wait already ends after 31 days, when no node takes the add any more.

**Test.** `a_resent_add_is_not_summed_before_the_edit_that_has_seen_it_is_resent`. It has not run through real nodes.

**Cost.** After such a loss, that item keeps a row for each standing edit for up to 31 days. If it is very busy, its list may get `list_memory` until a `set`, `remove` or checkout takes them.
