# A view lacked its session's add under a queued decrease

Status: fixed, unless the item has another shopper's edit or a queued one too. It was found by a model testing the libraries' repairs.

**How it showed.** Ann's view had milk 1. She called `add milk 5`, and queued a decrease by 2 without a signal. Her view had no milk.

**Cause.** The store's list had 6 where her view had 1. The outbox took that for another's change, and so kept the older list.

**Fix.** The session keeps the new edits that it has begun, and had answered, since its last view of a new list. If those explain the store's quantity, the result is known, and the view shows the store's list.
That holds only while the item has no other queued edit. A first version tried the session's edits before and after those, in the belief that a wrong guess could not cost an add.
A model attacking it had another's add pass for the session's own. The view hid that add, and the next removal took it (`retest-01`).

**Test.** `refix-67`.

**Cost.** A session with an outbox holds up to 1,000 such edits. Repeats and prepared edits are not among them, since the view may have had an earlier copy.

**Open.** Beside another's change, the older list is still kept (`refix-67:OTHER=1`). Applying the session's edits to that list was weighed, and not built.
Its token would no longer match it, and the order of those edits among the queued ones is not known. A later removal that found the store looking the same would then take adds that nobody had seen.
