# One edit's answer saw all of its origin's retired edits

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** At a node that had mended rot, a session that never read removed another's add.

**Cause.** The node's new origin was retired while in use. An answer's span began after the origin's last dot in the list, which a retirement hides, so it began at 0.

**Fix.** If a retirement may hide such a dot, the span has only the new one (`crates/replica/src/spread/edit.rs`).

**Test.** `tests/cases/quorum-07`.
