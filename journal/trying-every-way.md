# Trying every way

Three stories stopped claims although a working route existed: [the way round was blocked too](bugs/leader-behind-blocked-lanes.md),
[a link that had flapped yielded to a blocked way](bugs/flapped-link-yields-to-a-blocked-way-round.md), and
[the only relay was a stranger](bugs/node-of-other-shards-relays-nothing.md). The mesh tried one detour, and only through neighbours.

## When heartbeats pass and frames do not

A lost probe has crossed up to four links. Neither end can tell which of them failed.

| Option | |
|---|---|
| Link-state routing | Not built. It goes by heartbeats too, so it cures neither story |
| Count failures, and take way number `count % ways` | A prototype cured both stories. But the ends agree only while they see the same offers, a way that works is left whenever an offer comes or goes, and the count cannot cross a dead link |
| **Mark the way that failed, tell the other end, and take the way that failed longest ago, or never** | Cures both. Relays pass the marks on, so it works beside a dead link too |

A way is named by its lowest relay, which reads the same from both ends. Trying the nearest way first failed: each end kept the first offer that reached it,
so they took different relays, and a sound one was marked for the fault of the other. Ways are now tried in the order of their names, at the price of a longer detour.
The search also stopped when its claim gave up, and now goes on until a probe returns. A way over a link that is marked for its own ends is skipped: otherwise a node whose workers stall would be sought by every route.

With five regions, and only one of the three relays working, both ends are on it within 4 s of the first failed probe (simulated: 20 seeds, each relay,
with the direct link alive and dead).

A mark lasts 30 s, since nothing tests a way that frames avoid. So a fault that lasts costs two seconds, and 1.5 s more for each blocked way round, about twice a minute.
Marks pass one relay, not several. Ends that are farther apart than that search each by itself.

## When no neighbour has a way

| Option | Nodes that call on one relay, among 1,000 with a region away |
|---|---|
| All members are neighbours | 799, and 999 on an ordinary day |
| Each region's two oldest nodes (a prototype; cured the story) | 799, of which it would answer 128 |
| **The two nodes that follow each replica in its region** | **10**, which a test of the map checks |

The first two figures are counted, not run. All replicas of a shard name the same spares, which relaying needs: a relay offers routes only to nodes that it watches.
Spares are called on after 3 s with no route, so a restart calls on none. A way that leads only through some other stranger is still not found.
