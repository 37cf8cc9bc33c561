# A load left a claim the end that it had

A model testing the operator's tools found it.

**How it showed.** A trial load made a timed claim. The final file had it with no end. That load exited with 0, and the claim ended at the first time.

**Cause.** `lost` with the same holder passed for success.

**Fix.** The load compares holders and ends with the list. It sends `keep` where only the end differs, and `release` where the file's claim has ended. It names a holder that the file does not have.

**Test.** `loads-03`, `loads-05`.

**Cost.** None.
