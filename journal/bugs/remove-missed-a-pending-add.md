# A session's remove missed an add that was pending in its outbox

Status: fixed. It was found by a model testing the libraries.

**How it showed.** Without a signal, Ann queued milk, saw it, and prepared `remove milk`. That was acknowledged later, and the milk stayed.

**Cause.** A queued edit gets its id when it is first sent, so the session could not name it.

**Fix.** The session knows which items have such an edit. A call that takes from one waits until it is answered, and `prepare` is refused with `behind`.
In turn, a queued edit is sent only after the calls of its items that were made before it was queued.

A model attacking the first version found that a later queued add could overtake a waiting `remove` (`refix-08`), and that the first view after a `forget` ended the wait (`refix-09`).

An id at the time of queuing would let `prepare` work. But it would have an offline device's clock, and would expire while it waited. The last release, which may share the store, draws its own.

**Test.** `devices-17`, also with `CALL=1`. The tabs of `libraries-31` now prepare and call without a flush.

**Cost.** Without a connection, such an edit must be queued.

**Two lost adds.** Another model found that a call which waited took its token too late. After a timeout under the caller's id, its repeat took all later adds (`refix-60`), so it now keeps the token of its start.
If another tab sent a later add first, it took that too (`refix-64`), so it is now refused.

Such a repeat then [left the add that it had waited for](waiting-call-missed-the-queued-edit.md).
