# At an old disk, a repeated add shows beside the `set` that had seen it

Status: fixed in format 6. Found by a model that checked its record of requests against the promises.

**How it showed.** An add of 19 reached all replicas. One returned on an earlier snapshot, behind a cut. There a session that had read the add set the item to 52, and the add was repeated. A read with no token showed 71.

**Cause.** By reading: a token names no edit that every replica has had, so the `set` covers only the first copy's dot. The old disk has forgotten that copy, and takes the repeat for new.

**Not built.** An unverified disk could say `behind` while a row that takes awaits edits beside a standing row which it does not cover. `may_show_what_was_taken` does so for retired edits only.
But a sound disk that restarts behind a cut looks the same, and is promised to answer reads. The row would have to tell which of the edits that it awaits were known to be everywhere, and no token says that.

**Fix.** So the token now says it (`lattice/src/token/spread.rs`). A replica that lacks one of those edits knows that its disk is old, and treats them as unnamed. The existing doubt then answers `behind` until they come. No edit is refused.

**Cost.** One byte in a token whose edits have all spread, and otherwise a short version vector.

**Test.** `tests/cases/verdicts-02`.
