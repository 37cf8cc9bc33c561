# A command in doubt hid its id

Status: fixed. It was found by a model testing the libraries and the command line.

**How it showed.** A cut-off node took a `trellis batch`, and its answer was lost. The next node said `stale_token`. The user ran it again with `--only-seen`, as advised, and its add counted twice.

**Cause.** The message for `stale_token` printed only the last attempt, also of an Unknown.

**Fix.** It prints the whole error, which has the doubt and the id.

**Test.** `baskets-03`.
