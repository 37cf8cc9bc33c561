# A claim made a session forget an edit that had no answer

Status: fixed. It was found by a model testing the libraries.

**How it showed.** After a lost answer to `add milk 5`, an `add milk 1` and a `brief` claim of tea, an acknowledged `remove` left the 5. After a rescue, a `remove` left the session's own `set` in the same way.

**Cause.** An ordered operation dropped each unanswered edit that an agreed one named, since the majority must have it. But the session had not seen it. And a rescue may strike that name from the copy that the majority gets.

**Fix.** The inference is gone: an edit is named until it is answered or can never count. See [the decision](../place-and-sight-at-the-call.md).

**Test.** `sessions-03` and `sessions-09`.

**Cost.** A session that never repeats its calls in doubt, or whose texts only others send, names up to 1,000 of them for an item. Its claims used to clear some.
