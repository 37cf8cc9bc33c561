# One read stalled a node for 12 seconds

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** A session with edits behind a cut made 25,000 adds of one item at the majority. The next read of that list held up every other.

**Cause.** The search for rows in doubt held each row against every one that had seen unnamed edits.

**Fix.** Those are sorted by the lowest place that they bear on, each with the ids of all before it, so most rows are held against none. A row that would need more than its share of tries is in doubt.
At first, puts were held against adds too, and 65,536 spare tries were soon gone. A model that tested the fix closed a list so, with 200 notes. Rows are now kept apart by what they bear on, and there are 16 million.

**Test.** `tests/cases/replica-06` and `refix-40`.

**Cost.** The first read after each edit of such a list still takes time in proportion to the item, and is not charged to the list.
