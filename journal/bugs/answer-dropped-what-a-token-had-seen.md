# An answer dropped what a `saw.` token had seen

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** A removal under an answer from behind a cut took nothing, though the session had read the item.

**Cause.** An answer replaced the token's `saw` by its frontier, to drop retired origins. A `saw.` token has seen more than its frontier.

**Fix.** An answer keeps what the token has seen and its replica lacks, for edits and for reads.

**Test.** `tests/cases/quorum-06`.
