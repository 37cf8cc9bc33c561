# The token of a repeated claim saw more than its answer showed

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** Ann repeated a `brief` claim and was told of milk 1. Her removal under that answer's `shown.` token took Bob's later add of 100.

**Cause.** [The enclosed token](retried-claim-showed-the-unseen.md) saw today's `agreed`, though the outcome told of its own step. It also saw all that the request's token needed.

**Fix.** It is built from the answer alone, and then joined to the request's. An outcome does not record which edits it saw, so each host keeps that in memory for its last 8,192 brief steps.
For an older one, today's edits of its items are blurred, and a removal that depends on them is refused. The leader sends no such outcome to a coordinator that lags, which then gets the step from Raft.
To record a version vector with each outcome would be exact, but would double its size.

**Test.** `tests/cases/quorum-01`, and `quorum-10` for the libraries.

**Cost.** About 1 MiB for each worker. After a blurred repeat, a removal of the item gets `stale_token` or `token_too_old` until the session reads.
