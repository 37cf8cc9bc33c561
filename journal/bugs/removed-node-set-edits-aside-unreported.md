# A removed node set edits aside, and nothing reported it

**Found by** a model testing the operator's tools. An awaited node was started to hand over. A loss had been accepted in some of its shards, so it moved
17 acknowledged adds to `given-up-1`. The wait ended, `status` was clean, and a backup exited with 0. The manual's next step is to wipe the machine.

**Cause.** A shard that a node does not hold counts as handed over, and only members were asked for their folders. A member that left with such a folder ended the reports too.

| Option | |
|---|---|
| Ask former nodes too | Silent again as soon as the node stops |
| A list in the map | A new field, which format 4 lacks |
| Stay awaited in every shard that was set aside | Refuses `sync: all` on lists whose loss an operator has accepted |
| **Stay a predecessor in one shard** | Chosen. The map already keeps that, and every tool reports it, also while the node is down |

`ClusterMap::hold_back_departure` has the rule. `status` asks the awaited nodes that run for their folders, and `import` surveys them and settles with them.
`node remove` of a node that has such a folder ends with that advice.

**Tests:** `admin-02-removed-node-sets-edits-aside-unreported`, which also imports the folder, and `a_node_with_edits_set_aside_is_not_let_go`.

**Cost:** until the import or its dismissal, one shard names that region as unheard, refuses `sync: all`, and collects as it does for any awaited node.
