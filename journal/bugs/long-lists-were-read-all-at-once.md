# Long lists were read all at once

Status: fixed. Found by a model testing storage at the limits of size.

**How it showed.** One household's timed claims on 500 lists of 800 KB ended together. Three nodes with a budget of 256 MiB took 360 to 740. One pipeline of small adds, or a paused peer, did the same.

**Cause.** Loads were bounded by number. A row's size was looked at only once it had been read, and only for clients.

**Fix.** [Every read needs a grant of bytes](../grants-for-reads.md).

**Test.** `a_burst_of_long_lists_is_read_within_the_budget_and_holds_up_no_short_one`, and the others in `host/grants/tests.rs`.

**Cost.** A look at the store's index for each row that a job reads, and a second job for a long one.
