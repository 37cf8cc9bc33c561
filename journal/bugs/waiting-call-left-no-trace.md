# A call that timed out behind the outbox left no trace in its session

Found by a model testing the libraries' repairs.

**How it showed.** The token of its Unknown lacked the sealed edit, so a repeat in another process took 100 milk that were added later. The repeat of such a `set` outlived the session's later `remove`.

**Cause.** That path remembered a first copy, but neither handed it over nor noted it as unanswered.

**Fix.** It does both, in all three libraries.

**Test.** `refix-81`, `refix-82`.
