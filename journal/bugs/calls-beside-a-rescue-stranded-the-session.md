# A read or an add beside a rescue left the session unable to read

Status: fixed. It was found by a model testing the libraries.

**How it showed.** A read that left during a claim's rescue stranded 3 or 4 of 24 sessions until the heal. An add during a rescue that failed ended all reads in 4 of 24.

**Cause.** The rescue replaced the session's tokens before it knew whether that would help, and undid that if not. A late answer brought back a token that needed the old copies, after the claim had emptied the log. The add's answer made the undoing impossible.

**Fix.** Only the stranded calls carry a rescue's tokens, and there is nothing to undo. A read's answer waits for those calls, and is asked for again if they have moved the session. See [the decision](../place-and-sight-at-the-call.md).

**Test.** `sessions-06` and `sessions-08`.

**Cost.** A read or a watch waits for one rescue and its claim, and 5 s at most.
