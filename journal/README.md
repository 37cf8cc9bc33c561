# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and the
wrong guesses. Its figures are from the day of the decision; [performance](../docs/performance.md) has today's.
Start with the first two.

| File | The decision |
|---|---|
| **The core** | |
| [protocol](protocol.md) | Where Trellis departs from the paper: two points instead of a freeze, and entries that name their turn |
| [lattice](lattice.md) | How a list is held, so that an edit costs the same on a long list and a removal leaves nothing |
| [consensus](consensus.md) | The `raft` crate, without ticks and without changes of configuration |
| [one-round-trip](one-round-trip.md) | Claims at the floor from any region: three designs, built and measured |
| [collection](collection.md) | Settling, folding, retiring and trimming, so that an old list costs what a new one does |
| [edit-names](edit-names.md) | Counting a repeated edit once and a decrease rightly, and what must be remembered for that |
| [late-copies-and-gaps](late-copies-and-gaps.md) | Repeats at an old disk, gaps in a writer's numbers, what a blind decrease takes and keeps, exact sums around a gap, and a busy item's size |
| [backlog](backlog.md) | Merging ten minutes of a region's edits, the lists in use first |
| [catching-up](catching-up.md) | Pages that say what they cover, polls in place of timeouts, and messages of any size |
| [ending-every-catch-up](ending-every-catch-up.md) | Long Raft entries, rounds that outlast their buffers, and where a refill's bytes went |
| [jammed-lanes](jammed-lanes.md) | Measuring the queue in each lane, since asking again kept a full link full |
| [expiry](expiry.md) | Forgetting outcomes by running time, ending an id by an ordered step, and finding one in two reads |
| [durable-reads](durable-reads.md) | Why a read waits until a peer's edit is on this disk too |
| [quiet-claims](quiet-claims.md) | What made the bytes of a claim vary, on a list with a long past |
| [succession](succession.md) | Passing a seat's promises on in a move, and counting a replaced node until it has handed over |
| [two-old-disks](two-old-disks.md) | Three signs that a disk is old, so that two of them cannot rejoin on each other's word |
| [stranded-sessions](stranded-sessions.md) | Asking for a version vector before a list; reads at a node that is refilling |
| **The node** | |
| [storage](storage.md) | A log and an object store of our own, measured against the libraries |
| [long-lists](long-lists.md) | Writing a large object as a patch, inside the store |
| [disk-stalls](disk-stalls.md) | What the log waited for: small steps, paced rewrites, and a memory budget that counts edit ids |
| [damage](damage.md) | Parity, holes and provisional objects, so that rot costs a block at most; scrubbing and comparing |
| [holes-in-logs](holes-in-logs.md) | Parity by pages, piecing Raft logs together, and edits whose predecessor is lost |
| [accepting-a-loss](accepting-a-loss.md) | Going on when every copy is damaged, edits that turn up after all, and a scrub without bursts |
| [threading](threading.md) | Which thread does what, and how batches spare them from waking |
| [mesh](mesh.md) | Telling a dead node from a dead link, and relaying around the link |
| [cluster-identity](cluster-identity.md) | An id for each history, who may draw it, and how nodes find each other when addresses mean nothing |
| [membership](membership.md) | The cluster map as an object in the store; where shards go, and how fast |
| [thousand-nodes](thousand-nodes.md) | What a thousand nodes cost, and two ways of making them cheaper that were not kept |
| [shedding-overload](shedding-overload.md) | Turning the excess away unread, and making clients earn their retries |
| [admission](admission.md) | One account for each household, charged for memory and work, so that no client can take a node down |
| [small-budgets](small-budgets.md) | Why a flood took more than a small budget, and what HTTP/2 kept uncharged |
| [neighbours](neighbours.md) | Strangers in sum, a bound on disk, room for the hot list, and why jammed links failed edits |
| **Around it** | |
| [returning-clients](returning-clients.md) | Going back to a restarted node by degrees |
| [truthful-clients](truthful-clients.md) | What a client library may call final, and how its watch and its tokens keep up with its session |
| [security](security.md) | Signed credentials, checked at the door, and one switch for all of it |
| [narrow-credentials](narrow-credentials.md) | A signing key that mints no admin, mistakes that fail closed, and keeping web pages from an open node |
| [watches](watches.md) | A watch as a read that waits, and 50,000 of them on one node |
| [backups](backups.md) | Copying one replica, and knowing that it is whole |
| **Checking** | |
| [checking-histories](checking-histories.md) | Judging requests and answers from outside, without false alarms |
| [checking-quantities](checking-quantities.md) | Judging decreases and repeated edits, when no answer says what a replica had seen |
| [checking-a-benchmark](checking-a-benchmark.md) | Checking every answer at over a million a second |
| [simulation](simulation.md) | Whole clusters on one seeded thread, and the bugs that they showed |
| [widening-the-simulator](widening-the-simulator.md) | The real store and map, rot, leaping clocks and an operator, and what each finds |
| [model-checking](model-checking.md) | Searching every small state of rejoining and of the one-round-trip claim |
| [pinning-rules](pinning-rules.md) | A story, told by message, for each rule that safety rests on; invariants in production; mutation testing |
| [flaky-tests](flaky-tests.md) | Why tests failed now and then, and what excuses a bare majority |
| **Measuring** | |
| [baseline](baseline.md) | The first commit that ran the peak's mix, against which later work is measured |
| [peak](peak.md) | Each bottleneck on the way to the peak, and what removed it |
| [cpu](cpu.md) | Fewer wake-ups and fewer looks at cold memory, and what saved nothing |
| [cpu-of-forgetting](cpu-of-forgetting.md) | Where named edits spent CPU, and collecting only when it pays |
| [comparing](comparing.md) | Measuring against Redis and etcd on equal terms |
