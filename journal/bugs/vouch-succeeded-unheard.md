# `vouch` exited with 0 though no node had answered

Found by a model testing the operator's tools.

**How it showed.** With a credential that every node refused, it said that no node waits.

**Cause.** A node that gave no status was only left out.

**Fix.** It fails unless some node has given one.

**Test.** `runbook-08`.
