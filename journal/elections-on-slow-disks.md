# Elections on slow disks

## The problem

With all five disks at 250 ms a sync, most of 1,024 shards had no leader for 40 s, and claims got `no_majority` (`stress-03-slow-disks-unseat-most-leaders`).
Nodes notice their own slowness at different moments, so leaders begin to change. Every message of an election then waits for a sync, but a candidate got two round trips and 60 ms before the next one stood.

## Options

| Option | Verdict |
|---|---|
| More slack for every election | Not built. It would slow the failover of healthy clusters |
| Add this node's own sync time | Not built. It is the voters' disks that count, and a fast node would keep interrupting slow ones |
| **500 ms while no majority is well, doubled with each failed term up to 4 s** | Chosen. It needs no measurement, and changes nothing while three regions are well |

In one run of a debug build on a busy machine, with that change alone, 452 shards could order after 5 s, 1,007 after 10 s and all after 14 s. Two of 280 claims still got `no_majority`.
So a claim that has waited in vain for such an election now gets `overloaded`, as the guarantees say.

## Leaders that were unseated all along

The case then failed once more: 23 s in, only 960 shards could order, after 3,900 campaigns. The guess was that a quiet node had forgotten its slowness and drawn the shards to itself.
A line printed for each election showed otherwise. Nearly all after the first seconds were for a *blocked* leader. A probe of the order lane waits for the log at both ends,
which on these disks takes about 2 s, and 2 s was the limit. So in every second some peers were just over it while a majority was just under.

Probes could skip the log, but then a hung leader among slow disks would never be found out. Instead, while no majority is well, the limits for probes and commits are three times as long.
And an ailing leader is now replaced only if a majority is well: otherwise every commit waits for a slow disk, whoever leads.

## What remains

Most shards still change their leader once as the disks slow down, since each node notices at a different moment, and hands over to those that have not yet.
