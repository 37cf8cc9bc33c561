# The rescue of a queued edit closed its list at the majority

Status: fixed. It was found by a model testing the libraries.

**How it showed.** Behind a cut Ann queued milk 5, 40 other items, and one milk fewer. Her checkout at the majority got `behind`, and so did everybody's reads there. On `0a842926` it bought 5.

**Cause.** A new copy names the earlier edits of its item that it had seen. The log did not know those for a queued edit, so its copy named none, and the node put the item in doubt.

**Fix.** A queued edit has seen what its session had when it was queued, and the log now notes that. It is a number of its own, since such an edit's token may need less than it has seen.

**Test.** `baskets-01`, also with `MIXED=1`.

**Cost.** At first each queued add named all before it, and a model attacking that showed that 1,500 were no longer rescued in time. An increase now names no more increases than it did, and that rescue takes 3 to 8 s. `test_resending.py` holds the Python library to that.
An edit that another tab has queued still names only what the store says.
