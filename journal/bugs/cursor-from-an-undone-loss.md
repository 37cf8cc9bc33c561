# A cursor from an acceptance that was undone skipped receipts

Found by a model testing the operator's tools.

**How it showed.** A loss was accepted by mistake on one side of a cut, and a reader followed that side. Once the side was discarded, the reader never got the majority's receipts from the cut, nor an error.

**Cause.** A node refused a cursor only if its map had a later loss than the cursor named.

**Fix.** It also refuses one that names a loss which its map lacks (`node/src/feed.rs`).

**Test.** `runbook-07`.

**Cost.** A node whose map lags just after a loss makes such a reader start again.
