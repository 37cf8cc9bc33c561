# A copy that had set edits aside passed for having handed over

Found by a model testing the operator's tools.

**How it showed.** A second copy of a node started after an accepted loss, moved 15 adds to `given-up-1`, and showed `"moving": 0`. The manual then says to stop it.

**Cause.** The map holds back a predecessor that has such a folder, but a copy is nobody's predecessor.

**Fix.** At a node that is not active, each folder to import counts as moving. `trellis status` and backups still do not ask a copy.

**Test.** `runbook-06`.
