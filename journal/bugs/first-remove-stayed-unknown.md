# A session's first `remove` stayed unknown if its node died

Status: fixed. It was found by [the runs with a killed node](../spreading-load.md).

**How it showed.** In the runs that kill a node under load, a few edits ended as `unknown`. Each was a session's first call.

**Cause.** Without a token, a `remove` gets `stale_token` and goes again with the node's. Once an attempt was in doubt it could take no other token.

**Fix.** A `remove` or `unset` with no token and no `after` takes nothing, wherever its copies went. So its doubt does not matter, and it goes on under a new id. A `set`, or a session with edits of its own, still ends in Unknown: the first copy may have had an effect.

**Test.** `sessions-12`.

**Cost.** The answer's id is not that of the first attempt.
