# Sending a text unordered the calls before it, and in Rust let a Refused call count

Status: fixed. It was found by a model testing the libraries.

**How it showed.** `add milk 5`, `remove milk` and a prepared `add milk 1` were all acknowledged, and the list had milk 6. In Rust, an add that ended in Refused was later sent by the text that carried it.

**Cause.** `send` entered each carried call into the log at a new place, also one that was still under way in that session. The remove then took the add for a later edit. Rust took a call that was in the log for one whose failure had been dealt with.

**Fix.** A call that is under way enters the log only when it ends, at its own place. A text waits for the calls that it names, which a decrease did not. In Rust a named call ends in Unknown whatever the log holds.

**Test.** `sessions-01` and `sessions-05`.

**Cost.** Prepared decreases that name each other leave one at a time.
