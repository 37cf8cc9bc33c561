# A mistake in the withdrawals file put a key in the log

Found by a model testing the node's guards.

**How it showed.** With a key's text in `signing_keys`, or a credential in `withdrawn` without brackets, SIGHUP logged it whole, and it stayed good.

**Cause.** Serde's message quotes a string of the wrong type. Likewise, a secret that was given in place of its file's name was quoted as a path.

**Fix.** Those errors pass through `redacted`, which hides what has the form of a secret, a key or a credential.

**Test.** `security-14`, `a_mistake_in_a_file_quotes_no_secret`.
