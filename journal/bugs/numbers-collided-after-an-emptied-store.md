# After a store was emptied, a remove took another tab's add

Status: fixed. A model suspected it from reading, and one that was fixing the libraries showed it.

**How it showed.** Ann queued milk 1, and her tab was frozen. The store was emptied, and a new tab queued milk 5. Her `remove`, queued or called, took the 5 that no view of hers had shown.

**Cause.** An emptied store counts from 1 again. Her view and her session knew her add by its number, which the other add now had.

**Fix.** A number means something only with its store's writer. The session lets go of the entries of an earlier writer, and so does a kept view.
A queued edit is refused with `stale_token` if its view is of an earlier writer, differs from the store, and has an edit of its item under a number that is taken again.

**Test.** `replays-09`, also with `CALL=1`.

**Cost.** That refusal, which a new view ends.
