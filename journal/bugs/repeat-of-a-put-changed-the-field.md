# The repeat of a put brought back the text that it had hidden

Status: fixed from format 7 on. It was found by a model testing edits and their bounds on real processes.

**How it showed.** Bob put a note. Ann put it too, at the same node and without having seen his, and the list showed hers. She sent the same request to a node that had neither. Every replica then showed Bob's.

**Cause.** A put was placed above its replica's clock, so the two copies had different places. The lowest copy speaks for an edit, and the highest edit showed.

**Fix.** A put has a rank that depends only on its request: the first 12 bytes of its id, or its number. One that an unseen put would hide gets `stale_token`. [The decision](../concurrent-puts.md) has the other options.

**Test.** `counts-01`, with and without a cut, and `puts.rs` in the lattice. The searches' oracle ranks by the request alone.

**Cost.** Up to 20 bytes for each put. A caller without tokens gets `stale_token` if its id is not the field's latest, which can happen within one millisecond or between two servers' clocks.
