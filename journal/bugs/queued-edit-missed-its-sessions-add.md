# A queued edit missed its own session's add

Status: fixed before any release. It was found by a model testing the libraries.

**How it showed.** A program looked at its view once, called `add milk 5`, and queued `set milk 2`. The list had 7.

**Cause.** An edit had come to be [bound to the last view](../outbox-has-one-truth.md), which lacked the add.

**Fix.** Until a view is known to cover the session's own edits, a queued edit also carries what the session has seen.
Taking the store's newer list instead, as [after a read](early-view-voided-queued-removals.md), would take others' adds that nobody was shown.

**Test.** `shoppers-05`, and the tabs of `libraries-31`.

**Cost.** Such an entry stores more tokens. Those of format 4 have no parts, so there it also takes what only the outbox has got, as in the last release.
A session's edit that has no answer yet is not taken: another tab, which may send the entry, could not send that one first.

The view under such an edit [showed too little](view-lacked-its-sessions-add.md), since it lacked the session's own edits.
