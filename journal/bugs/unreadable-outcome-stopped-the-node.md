# An outcome that could not be decoded stopped the node

Found by a model that reviewed the code. It takes another defect to write such a row, so no real node has shown it.

**Cause.** Each reader of outcomes expected that a row with a good checksum can be decoded. The node stopped again after every start.

**Fix.** Every job reads through `disk/readable.rs`, which makes a hole of such a row. The usual repair then replaces it, or an operator gives it up. A backup that meets one first fails, and an import does without it.

**Tests.** `an_outcome_that_cannot_be_decoded_is_repaired_from_a_peer` and the story after it.

**Cost.** Jobs decode each outcome twice. That was not measured.
