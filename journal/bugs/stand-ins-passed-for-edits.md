# The rows that an import makes passed for clients' edits

Found by a model testing the operator's tools.

**How it showed.** A cut-off node's remove missed the sum that another folder had brought, and 400 of 600 came back. After two restores, a reset took twice and left -93.

**Cause.** A row that stands in for a sum or a step is right only beside the state that it was made for. Later imports moved and kept it like any edit. Two clusters that import one folder also number such rows alike.

**Fix.** `stand_ins.rs` tells them by their ids. An object is in doubt if a new removal or decrease meets a stand-in that is not its folder's own sum, if either side has one that the other cannot place, or if both have imported from a third cluster apart.

**Test.** `steward-01` and `steward-02`. The search had one restore, and folders that ended only with adds. It now has both, and failed 109 of 20,000 seeds before the fix.
