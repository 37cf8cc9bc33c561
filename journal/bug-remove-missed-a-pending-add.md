# A session's remove missed an add that was pending in its outbox

Status: fixed. It was found by a model testing the libraries.

**How it showed.** Without a signal, Ann queued milk, saw it, and prepared `remove milk`. That was acknowledged later, and the milk stayed.

**Cause.** A queued edit gets its id when it is first sent, so the session could not name it.

**Fix.** The session knows which items have such an edit. A call that takes from one waits until it is answered, and `prepare` is refused with `behind`.
The call keeps its place in its item's order, so the outbox's edits skip that order while it waits.

An id at the time of queuing would let `prepare` work. But it would have an offline device's clock, and would expire while it waited. The last release, which may share the store, draws its own.

**Test.** `devices-17`, also with `CALL=1`. The tabs of `libraries-31` now prepare and call without a flush.

**Cost.** Without a connection, such an edit must be queued.
