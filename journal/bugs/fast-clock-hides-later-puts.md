# A put from a fast clock hides later ones

**Open.** Found by a model testing [the fix for repeated puts](repeat-of-a-put-changed-the-field.md), on real processes. That fix brought it, and only format 7 has it.

**How it shows.** A device whose clock is a day ahead puts a title. A later put with `only_seen` and no token is acknowledged, and does not show. Without `only_seen` it gets `stale_token`.
All replicas agree, and the two puts are concurrent, so either may show. But the guarantees say that no merge depends on a clock.

**Cause.** All copies of a put must rank alike, so a rank can use only what is in the request. Format 7 uses the id, which begins with its caller's time.

**Why the fix stays.** The older bug changed what every replica showed, with no new edit and no wrong clock. The guarantee was first reworded to allow this. That was undone, since a weaker promise is no fix.

**Not tried.** To rank by a hash of the id needs no clock, but a server without tokens would then get `stale_token` for most of its rewrites. To refuse a put whose id is over a minute ahead would bound the harm, but must not refuse one behind a cut.

**Test.** `counts-06`, which is expected to fail.
