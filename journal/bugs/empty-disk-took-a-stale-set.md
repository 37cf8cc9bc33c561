# A refilling node acknowledged a `set` under a stale token

Status: fixed. Found by a model testing the core.

**How it showed.** A `set` to 2 was acknowledged, and the list showed 7. Any other node said `stale_token`.

**Cause.** [Only an edit with no token](refilling-node-took-a-blind-removal.md) waited for the list.

**Fix.** At a disk that is refilling and lacks the list, any edit that takes something waits, unless it says `only_seen` or `answered`.

**Test.** `tests/cases/replica-08`.

**Cost.** One round trip to a peer, and at most 0.9 s, for a list's first such edit. A node that knows it is cut off does not wait.
