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

## What remains

Most shards still change their leader once as the disks slow down. Keeping an ailing leader unless a majority is well might spare that, and was not tried.
