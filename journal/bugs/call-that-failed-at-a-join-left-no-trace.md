# A call that failed at a join left the order, and its repeat took later adds

Status: fixed. It was found by a model testing the libraries.

**How it showed.** A `remove` under the caller's id ended in Unknown while its session's tokens were being joined. Its repeat took 12 milk that had been added since.

**Cause.** An edit got its token, and its entry in the log, only after the join. Waiting for an outbox had a remedy of its own, and the other four ways to fail before the first attempt had none.

**Fix.** One place seals every call that may be repeated and has not got as far as an attempt. If no request has room for its tokens or for the ids before it, its repeat gets `stale_token` until the caller has read the list.

**Test.** `sessions-02`.

**Cost.** Such a call's copy has the unjoined tokens, which may be long.
