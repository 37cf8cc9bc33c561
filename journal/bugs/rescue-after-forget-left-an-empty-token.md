# A rescue that ended after `forget` left an empty token

Status: fixed. `clients/conformance/faults.py` found it, in one run of seven that kept their histories.

**How it showed.** In a cut, a TypeScript session got `invalid` for a claim and for adds, until its watch gave it a new list.

**Cause.** The caller had called `forget` while a claim's rescue was under way. The rescue failed, and the session went back to the tokens that it had had: none.
TypeScript split that empty text into one empty token. Beside the next answer's, no node could read it. Python and Rust skip it.
The first guess was a token of format 6 that a node wrote and could not read, since the format was new.

**Fix.** With no tokens to go back to, the session keeps those that it has.

**Test.** A unit test showed that this is a cause. It went with the code, since a session [no longer goes back](calls-beside-a-rescue-stranded-the-session.md) to earlier tokens.

**Found beside it.** With eight such runs at once on four busy cores, three had a `stale_token` that a library would have cured, had it not come after the call's deadline.
A caller who gave no id is promised never to see that code, so all three libraries now say `no_replica` there. Only Python's has a test of its own, in `test_retry.py`.
