# A removal that waited for an earlier call took adds that came after its own call

Status: fixed. It was found by a model testing the libraries.

**How it showed.** With `copies=2` and a watch, `add milk 1` and then `remove milk` with `only_seen` took the 10 that another shopper added while the add waited for its second copy.

**Cause.** The removal took the session's token when its turn came.

**Fix.** It keeps the token of the moment of its call. If the session has been shown anything since, it is sent with that sight, the needs of the latest token, and the `made.` parts of the session's own edits since.

**Test.** `sessions-04`.

**Cost.** Such a removal gets `stale_token` where it matters, if over 256 of the session's edits were agreed while it waited.
