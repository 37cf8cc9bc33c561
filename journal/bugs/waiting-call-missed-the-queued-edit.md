# The repeat of a call that timed out behind the outbox missed the queued edit

Status: fixed before any release. It was found by models testing the libraries' repairs.

**How it showed.** Without a signal Ann queued 5 milk, and called `change milk -2` under her own id. Its repeat was acknowledged, and the list had 5. Such a `remove` left the queued add.

**Cause.** The call's first copy was sealed when it timed out. The queued edit had no id by then, so the copy could not name it.

**Fix.** That copy has the word `queued` in its `after`, and the client keeps which edits it stands for. Whoever sends the copy first waits for those, and puts their ids in its place. So does a text that is written after their answers.
A client that cannot know them says `stale_token` by itself, until its caller has read the list. That is so in another process, and once the outbox has been closed. A node takes no such copy, since the word is no id.
The copy now also names the session's earlier edits that were answered during the wait.

Drawing the queued edit's id at the timeout was weighed. It would have an offline device's clock, and a wrong one would cost the edit.
Refusing every such repeat was weighed too, but the error tells the caller to repeat the call.

**Test.** `refix-84`, `refix-60:EXACT=1`, and `replays-06`, which sends the copy in six other ways.

**Cost.** In another process, the user must decide again. A later edit of the item waits for the outbox too.
