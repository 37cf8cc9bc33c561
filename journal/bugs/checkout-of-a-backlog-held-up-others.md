# A step over a large backlog held up other lists

Status: fixed for checkouts and erases. Open for removals. Found by a model that tested memory in a long cut, and again by one testing the core.

**How it showed.** Other lists waited 0.2 s for a step over 600,000 edits, and seconds for an erase that carried 70,000 decreases.

**Cause.** Only collections ran on another thread.

**Fix.** If a list takes over 2 MiB, a copy takes an entry's first step too, if that is a checkout or an erase (`order/collecting.rs`). It also takes every entry while the list has masks.
At first that included placeholders, which no job can take, and the node panicked. The simulator's seed 1818 found that (`a_placeholder_of_an_erased_list`).

**Test.** `a_backlog_is_checked_out_or_erased_by_a_job`.

**What stays.** A checkout that is not the first of its entry, and a `remove` or `set` (`known_issue_a_removal_over_a_backlog`). An edit is logged and merged in one go, and its answer's token is made from the result.
In a job, the list's later edits would have to wait for it or be merged twice. To spend rows lazily, the tally would need a replay for each origin, and those do not compose. Neither was built.

**Cost.** Such a list's claims wait for the job, and for room for the copy.
