# An import guessed what a claim had won, and deleted an item that it did not import

A model testing the operator's tools found it. The backup's milk vanished beside `NOT IMPORTED`. The README had the others: an add in place of what was won and removed passed for won, a second run did not name the item, and a carried decrease was dropped.
While fixing those, it turned out that an older folder's claim kept edits out for good though a newer one had released them.

**Cause.** The outcome has only a quantity, and any rows that came to it passed. The rows of a withheld item still came with their bindings, and took live ones.

**Fix.** What was won is certain only if the list was never collected and the item has no removed row. Otherwise the item keeps its quantity, its rows come as taken and unbound so that their repeats are known, and a dot lets later runs name it again. A carried decrease that only one side has is a doubt.

No import can do better without the claim's dots. In one history Ann wins 1 milk. In the other she wins 1, it is removed, 1 is added, and a collection drops the first two rows. Both folders have one row and the same outcome.

**Cost.** On a list that has been collected, every item that was added and claimed after the backup is named.

**Tests.** `upkeep-06`, and `imports.rs`.
