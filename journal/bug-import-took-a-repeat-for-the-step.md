# An import took a repeated take for the one in the folder

Found by a model testing the operator's tools.

**How it showed.** A take was repeated under its id after a restore, and took nothing there. The import then left out what the first had taken.

**Cause.** The same ids passed for the same steps, though the repeat had run on another state.

**Fix.** The folder's steps must also lie within the position that the restore noted. **Still open** where an earlier build made the restore and noted none. A doubt there was tried, but it also refuses the counter that `imports-03:FORMAT=4` rightly imports. The cluster's own outcome at that position would tell for a day.

**Test.** `steward-06`.
