# The removal of a node whose disk hangs stopped after 64 shards

**Found by** a model testing disks and machines. 64 of 128 shards moved, and then none. A second node of the region died, and none of its shards was replaced.

**Cause.** A move held one of its heir's 64 places until the predecessor had handed over, which this one never did. And its heartbeats went on, so nobody reported it as silent.

**Fix.** The places bound the work of copying, so a move gives its place up once the heir has settled. The stewards probe every node that is leaving.
It counts as answering only with the prober's map, so one whose membership thread hangs, or that cannot save a map, is dismissed after `replace_after_s` and stays awaited.

**Tests:** `machines-04-removal-of-a-node-with-a-hung-disk-never-ends`, also with `DEAD=1`, and `a_node_that_never_hands_over_holds_up_neither_its_own_shards_nor_those_of_a_dead_node`.
The map's tests had silenced nodes only for a while, and never asked what moves meanwhile.

**Cost:** a few probes a second while a node leaves.
