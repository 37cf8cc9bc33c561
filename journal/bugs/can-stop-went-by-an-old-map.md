# `can-stop` went by a cut-off node's map

A model testing the operator's tools found it.

**How it showed.** Asked through a node that was cut off, it exited with 0 while a node that had joined since was getting its shards.

**Cause.** It took the members, and whether shards move, from the first node that answered.

**Fix.** It goes by the member with the newest map, and a member with a still newer one is an obstacle.

**Test.** `tools-12`.

**Cost.** One more request to each member.
