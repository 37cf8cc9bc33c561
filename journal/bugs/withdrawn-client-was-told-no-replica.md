# A Rust client whose credential was withdrawn was told `no_replica`

Status: fixed before any release. It was found by a model attacking the fixes.

**How it showed.** From 13 s after a withdrawal, each call of a client with a fixed credential waited out its deadline, and was refused with `no_replica`.

**Cause.** A node now ends a pipeline whose credential has ended. Every new dial was refused, and to the client those links were just down.

**Fix.** If all of a call's links are down, one has refused the credential, and no function gives another, the call fails at once with `unauthenticated`.

**Test.** `renewals-05`.

**Cost.** None. A call that is on its way when the pipeline ends is still told Unknown.
