# A void remove leaves the fields that it had seen

**How it showed.** Seed 71164 of `rebound_edits`, the only failure in the first 110,000: `FIRST_SEED=71164 HISTORIES=1 cargo test -p trellis-lattice an_awaited_edit_that_is_repeated`. CI runs the first 10,000. The history has no erase and no fault.

**Cause.** A batch of `remove` and `set` is repeated under a token that has seen a later `set`, which names the batch in its `after`. That [voids](../await-after.md#an-awaited-id-is-never-bound-anew) the whole `remove`.
But the later `set` replaces only the quantity, so nothing takes the fields that the `remove` had seen even under its first token. The oracle has the same rule. The check of what a session knew caught it.

**Open, and no fix was tried.** A void `remove` might still take the fields that the voiding edit does not reach. A verdict would then be one for each field, in the count, the long tally and the stored mark.

**Test.** `known_issue_a_void_remove_leaves_the_fields_that_it_had_seen`.
