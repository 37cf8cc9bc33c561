# A view lacked its session's add under a queued decrease

Status: fixed. It was found by a model testing the libraries' repairs.

**How it showed.** Ann's view had milk 1. She called `add milk 5`, and queued a decrease by 2 without a signal. Her view had no milk.

**Cause.** The store's list had 6 where her view had 1. The outbox took that for another's change, and so kept the older list.

**Tried, and taken back.** The session kept the edits that it had made since its last view. If those explained the store's quantity, the view showed the store's list. That passed `refix-67`.
A model attacking it twice had another's add of the same size pass for the session's own: once behind a queued removal, and once while the store still lacked the session's add.
The view then hid that add, and the next removal took it. A lost add is worse than a view that is too low for a while.

Equal quantities prove nothing. The guess then was that a fix needs a list that says which edits make up a quantity. That was wrong.

**Fix.** A call that was made after a list had come cannot be in that list. So the caller keeps the older list, as before, and a queued decrease shows there with the session's later calls applied, in their order.
No quantities are compared, and the store's newer list is not shown. The time is that in the call's id, so the repeat of an older call is not applied.

Only that session has seen those calls, so nothing of this is stored. Another tab that showed the same number would not take those calls with its next `remove`.

**Left.** A call that was under way when the list came, or whose id is older, may or may not be in it. The view may then still be too low until the decrease is answered: `refix-67:OLD_ID=1`.

**The rule for decreases.** A view applies its edits in order and stops at zero. That is the same as "a decrease takes only what it saw", since each queued edit has seen the list and the entries before it, and any that has not is marked unclear. So no view changed with format 6.

**Test.** `refix-67`, and `libraries-43` with more orders of calls and the rule for decreases. `retest-01` and `retest-03` guard against that attempt.
