# `node remove` and `node add` could wait for ever

**Found** while fixing [a dead node that passed for leaving](dead-node-passed-for-leaving.md), and left open then. If the node died after the command's one probe,
the command waited for `replace_after_s`, which may be never. By reading, `node add` never ended if its node was replaced, and each command exited with 0 if the other had undone it.

**Fix.** After 15 s with no progress a removal is ordered again, which dismisses a node that does not answer. That was turned down before, since a node that only restarts
could be dismissed. With the 15 s it is rare, and it loses nothing: the node is awaited, and hands over when it is back.
Either command fails once its change is undone. It also fails after five minutes with no progress, but only if some node takes no claims, since large shards take long.

**Test:** `admin-15-removal-ends-though-the-node-dies`. The five minutes have no test.

**Cost:** a node that is down for over 15 s while it leaves may end as awaited.
