# An outbox swallowed `session_lost`

Status: fixed. It was found by a model testing the libraries.

**How it showed.** Ann's add died with its only disk. With an outbox open, her checkout won an empty receipt, and no call had failed.

**Cause.** The outbox's watch met the error first. That dropped the session's tokens, and the outbox tried again.

**Fix.** Whatever drops a session's tokens leaves a mark, which only `forget` or a failure that reaches the caller clears. While it stands, the next call, `prepare` or watch fails with `session_lost`, and `token` gives the lost tokens. A model attacking the fix found that it had not.

**Test.** `devices-15` and `refix-03`.

**Cost.** A new session whose outbox opens a store from before a restore fails one call too.
