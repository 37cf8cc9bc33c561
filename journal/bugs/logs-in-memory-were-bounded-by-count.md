# Two logs in memory were bounded by counts and times, and not by bytes

A model testing the life of a node found both, with claims of 25 KB that leave nothing in their list.

**One hung disk took the healthy nodes to 630 MiB of 256** (`machines-03`). Each shard kept 2,048 applied entries for a peer that still sent heartbeats.
Once a second, a host now adds up what its shards keep. If that is over its share of the budget, the largest are cut to one level at which all fit, and the peer fetches those lists instead.
An equal share for each shard was rejected: a hot shard would lose its log while the node had room. Entries that may be the last copies after damage are still bounded only by their count, since data comes before the budget.

**A node that ran in 40 MiB took 504 to start** (`machines-02`). A start keeps every record that the store lacks, and checkpoints came by time. A host now counts those bytes, and beyond a sixth of the spare
budget the shards that have most are stored early ([at first all were](../cost-of-format-5.md)). The start then took 38 MiB. A busy node with a small budget writes its store more often for it.

Not covered: a store that hangs while the log works lets that count grow, and a log that an earlier build wrote is as long as it is.
The simulator's tiny limits now include both bounds.
