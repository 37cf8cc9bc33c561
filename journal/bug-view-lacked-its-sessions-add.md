# A view lacked its session's add under a queued decrease

Status: open. It was found by a model testing the libraries' repairs.

**How it showed.** Ann's view had milk 1. She called `add milk 5`, and queued a decrease by 2 without a signal. Her view had no milk.

**Cause.** The store's list had 6 where her view had 1. The outbox took that for another's change, and so kept the older list.

**Tried, and taken back.** The session kept the edits that it had made since its last view. If those explained the store's quantity, the view showed the store's list. That passed `refix-67`.
A model attacking it twice had another's add of the same size pass for the session's own: once behind a queued removal, and once while the store still lacked the session's add.
The view then hid that add, and the next removal took it. A lost add is worse than a view that is too low for a while.

Equal quantities prove nothing. A fix needs a list that says which edits make up a quantity.

**Test.** `refix-67` is expected to fail. `retest-01` and `retest-03` guard against that attempt.
