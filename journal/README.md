# The journal

One file for each key decision: the problem and how it showed, the options with their numbers, the choice, and the
wrong guesses. Its figures are from the day of the decision; [performance](../docs/performance.md) has today's.

## Where to start

These twelve, in this order, explain most of the design.

1. [protocol](protocol.md): a list is two points in one lattice, and an ordered operation moves the lower one.
2. [edits-that-carry-their-meaning](edits-that-carry-their-meaning.md): what an edit takes is fixed in its request, so a repeat means the same.
3. [decreases-as-a-flow](decreases-as-a-flow.md): how a quantity is counted, whatever the order of arrival.
4. [consensus](consensus.md): one Raft group for each shard, whose voters never change.
5. [claims-without-holds](claims-without-holds.md): how a claim sees every region's edits in one round trip.
6. [collection](collection.md): how a list forgets its past.
7. [catching-up](catching-up.md): one path for a heal, a restart, an empty disk and a move.
8. [storage](storage.md): the log and the store.
9. [two-old-disks](two-old-disks.md): why every start is treated as if the disk were an old one.
10. [quic](quic.md): the transport between regions.
11. [simulation](simulation.md): how most bugs are found.
12. [yardstick](yardstick.md): how speed is measured, and how far it is from the hardware's limit.

[Three earlier designs are gone](#designs-that-are-gone), and [the bugs](bugs/README.md) have an index of their own.

## Every decision

| File | The decision |
|---|---|
| **The core** | |
| [protocol](protocol.md) | Where Trellis departs from the paper: two points instead of a freeze, and entries that name their turn |
| [who-speaks-for-a-region](who-speaks-for-a-region.md) | A replaced node cannot speak for its heir's edits: five designs, and why the heir waits for a leader |
| [cost-of-format-7](cost-of-format-7.md) | What the fixes of format 7 cost on the slice |
| [second-reading-with-format-7](second-reading-with-format-7.md) | Which checks and promises got looser with format 7, by a reader who changed none |
| [testing-losses-libraries-and-erasing](testing-losses-libraries-and-erasing.md) | What three new testers found after accepted losses, in the libraries and in erasing, and their leads |
| [edits-that-carry-their-meaning](edits-that-carry-their-meaning.md) | Fixing what an edit takes in its request. It replaces the rules of `lattice`, `edit-names` and `late-copies-and-gaps` |
| [decreases-as-a-flow](decreases-as-a-flow.md) | A decrease takes only from what it saw: the rule, long items, and the change from the old rule |
| [sums-and-checkouts-in-a-flow](sums-and-checkouts-in-a-flow.md) | What a checkout leaves of a flow, what a sum makes of it, which edits are sealed, and the oracle for all that |
| [review-of-the-flow](review-of-the-flow.md) | What a second reader checked in the oracle, planted in the rule, and broke |
| [review-of-the-short-paths](review-of-the-short-paths.md) | What a second reader checked in the short ways of requests, reads, Raft, frames and collections, and what nothing checks |
| [order-of-edits](order-of-edits.md) | Keeping each edit before those that saw it, whichever copies a replica has |
| [consensus](consensus.md) | The `raft` crate, without ticks and without changes of configuration |
| [claims-without-holds](claims-without-holds.md) | Tentative Raft entries. They replace the holds of `one-round-trip` |
| [recovery-behind-a-gate](recovery-behind-a-gate.md) | One question in place of fifty names, by moves that keep every seed's digest |
| [taking-over](taking-over.md) | Replacing a silent leader that may wake, the wait for reports, and handing back |
| [hot-list](hot-list.md) | Why the hot list missed its targets, and what a takeover and a restart still wasted |
| [concurrent-puts](concurrent-puts.md) | Why the later id shows, and why hidden puts are kept |
| [tiny-bounds](tiny-bounds.md) | Searching with every bound tiny, and what that found |
| [collection](collection.md) | Settling, folding, retiring and trimming, so that an old list costs what a new one does |
| [backlog](backlog.md) | Merging ten minutes of a region's edits, the lists in use first |
| [catching-up](catching-up.md) | Pages that say what they cover, polls in place of timeouts, and messages of any size |
| [ending-every-catch-up](ending-every-catch-up.md) | Long Raft entries, rounds that outlast their buffers, and where a refill's bytes went |
| [jammed-lanes](jammed-lanes.md) | Measuring the queue in each lane, since asking again kept a full link full |
| [expiry](expiry.md) | Forgetting outcomes by running time, ending an id by an ordered step, and finding one in two reads |
| [receipts-and-deadlines](receipts-and-deadlines.md) | Receipts as outcomes that last a day, claims that the leader ends, and the listing |
| [receipts-after-a-loss](receipts-after-a-loss.md) | Going on after the outcomes that outlive their list, and telling a repeat by its stamp |
| [durable-reads](durable-reads.md) | Why a read waits until a peer's edit is on this disk too |
| [quiet-claims](quiet-claims.md) | What made the bytes of a claim vary, on a list with a long past |
| [succession](succession.md) | Passing a seat's promises on in a move, and counting a replaced node until it has handed over |
| [two-old-disks](two-old-disks.md) | Three signs that a disk is old, so that two of them cannot rejoin on each other's word |
| [limits](limits.md) | Which known issues no store can fix, and the ways out that were weighed |
| [stranded-sessions](stranded-sessions.md) | Asking for a version vector before a list; reads at a node that is refilling |
| [counting-by-one-rule](counting-by-one-rule.md) | Counting by one rule |
| [feed-that-knows-it-is-current](feed-that-knows-it-is-current.md) | How the feed knows that it has missed nothing |
| [imports-in-doubt](imports-in-doubt.md) | Importing across histories |
| [order-of-unanswered-edits](order-of-unanswered-edits.md) | When an edit leaves its session's order |
| [blanked-rows](blanked-rows.md) | Erasing the text of a removal that can still be voided |
| [finishing-a-sale](finishing-a-sale.md) | `keep`, a checkout with `expect`, and exact takes: what is compared, and what an old node does with them |
| [two-copies](two-copies.md) | Answering an edit once a second region has it, by a read with its token |
| [withdrawing-credentials](withdrawing-credentials.md) | Ending one credential, or a signing key, by a file that each node reads again |
| [review-of-sales-and-copies](review-of-sales-and-copies.md) | What a second reader tried against `keep`, `expect`, two copies, withdrawals and `trellis load` |
| [await-after](await-after.md) | Going past an earlier edit that may be lost or late, without forgetting it |
| [outbox-has-one-truth](outbox-has-one-truth.md) | An outbox decides in its store, and binds an edit to the last view |
| [own-edits-as-spans](own-edits-as-spans.md) | A session's own edits, as spans of dots |
| [remembering-ids](remembering-ids.md) | Remembering ids |
| [old-ids-beside-the-row](old-ids-beside-the-row.md) | Keeping a month-old list as small as a new one |
| [review-of-old-ids](review-of-old-ids.md) | What rot in those ids did to waiting reads, and to a sound row |
| [spare-rows](spare-rows.md) | Keeping the items of a list whose old ids are lost everywhere |
| [behind-a-slow-disk](behind-a-slow-disk.md) | Scans of parked calls, catch-ups that stood still, and what a cold load reads |
| [what-the-store-writes](what-the-store-writes.md) | Where the store's 3.6 KB for an edit come from, fewer rewrites, and filters for cold loads |
| [seeds-of-lost-outcomes](seeds-of-lost-outcomes.md) | Six failing seeds, traced |
| [seen-by-the-answers](seen-by-the-answers.md) | Judging "seen" by the answers |
| [two-seeds-of-counting](two-seeds-of-counting.md) | Two seeds of 0a842926 that looked like miscounts |
| [what-an-entry-carries](what-an-entry-carries.md) | Letting an entry's rows prevail over a replica's, saving an edit that a run of shadows skipped, and recording which origins a list has retired |
| [own-harm-and-others](own-harm-and-others.md) | Telling a disk's own harm from what it has heard of, lists that were called lost, and the other failures of 40,000 seeds |
| [flapping-ways-were-marked](flapping-ways-were-marked.md) | Why a way that loses heartbeats is no longer marked as blocked |
| [absences](absences.md) | Which untidy lists a leader looks at, and where leaders go while a region is away or returns |
| [spreading-load](spreading-load.md) | Where clients and leaders go when a node fails, and which calls then fail or wait |
| [waiting-beside-one-harmed-disk](waiting-beside-one-harmed-disk.md) | Waiting for an operator beside one harmed disk |
| **The node** | |
| [storage](storage.md) | A log and an object store of our own, measured against the libraries |
| [grants-for-reads](grants-for-reads.md) | No read of a list, its old ids or its outcomes without a grant of bytes |
| [long-lists](long-lists.md) | Writing a large object as a patch, inside the store |
| [noting-the-last-edits](noting-the-last-edits.md) | Telling that a hole has taken a shard's last edits, or may have |
| [unreadable-is-not-lost](unreadable-is-not-lost.md) | Stopping at a read error, unless peers have all that was stored |
| [elections-on-slow-disks](elections-on-slow-disks.md) | More time for each candidate while no majority is well |
| [disk-stalls](disk-stalls.md) | What the log waited for: small steps, paced rewrites, and a memory budget that counts edit ids |
| [steady-rewrites](steady-rewrites.md) | Checkpoints without waves, and a pace for rewrites that follows the garbage |
| [damage](damage.md) | Parity, holes and provisional objects, so that rot costs a block at most; scrubbing and comparing |
| [holes-in-logs](holes-in-logs.md) | Parity by pages, piecing Raft logs together, and edits whose predecessor is lost |
| [imports-refuse](imports-refuse.md) | A new counterexample to an import gets a refusal, and exit 0 means that the folder may go |
| [loading](loading.md) | A load reads each list from every region, and sends what differs |
| [importing-a-folder](importing-a-folder.md) | Bringing in the edits of a folder that cannot rejoin |
| [accepting-a-loss](accepting-a-loss.md) | Going on when every copy is damaged, edits that turn up after all, and a scrub without bursts |
| [threading](threading.md) | Which thread does what, and how batches spare them from waking |
| [mesh](mesh.md) | Telling a dead node from a dead link, and relaying around the link |
| [quic](quic.md) | Six transports on links that lose packets, and a controller that goes by delay |
| [full-links](full-links.md) | Why claims were still slow on lossy links, and what a full link refuses |
| [capped-links](capped-links.md) | Why a cap failed claims and local calls: each way starved the other, and lagging streams were caught up |
| [messages-in-any-order](messages-in-any-order.md) | What the protocol needs of a link that is no stream |
| [bad-links](bad-links.md) | Measuring a link's loss, and when a detour pays |
| [trying-every-way](trying-every-way.md) | Finding a route when heartbeats mislead, or when no neighbour has one |
| [cluster-identity](cluster-identity.md) | An id for each history, who may draw it, and how nodes find each other when addresses mean nothing |
| [membership](membership.md) | The cluster map as an object in the store; where shards go, and how fast |
| [renaming-a-region](renaming-a-region.md) | A name as a label over a seat, with the old names kept for configs |
| [thousand-nodes](thousand-nodes.md) | What a thousand nodes cost, and two ways of making them cheaper that were not kept |
| [thousand-nodes-results](thousand-nodes-results.md) | The first design's figures on a thousand nodes, and from 5 to 50 machines |
| [hundreds-of-nodes](hundreds-of-nodes.md) | Why 300 nodes stormed their proxy with dials, and how those are paced |
| [whole-peak](whole-peak.md) | The peak on fifteen machines, a catch-up that crawled under load, and a large cluster that never finished starting |
| [fourth-peak](fourth-peak.md) | Fifteen noisy machines carry 73% of the peak: where their time goes, how a group collapses, and a catch-up that stands still |
| [where-the-time-goes](where-the-time-goes.md) | The peak at full size beside the limits of the hardware: each phase, its tail, and what gives way first |
| [fifty-thousand-seeds](fifty-thousand-seeds.md) | The 22 that failed, and two bugs that earlier runs found |
| [one-slow-node](one-slow-node.md) | Why one slow node overloaded its group: a controller that took it for a full link, a retry budget, and a lock |
| [restarts-under-load](restarts-under-load.md) | What a start, a crowded log and an absent region cost at the peak, and trials of the allocator and the beat |
| [overload-that-spreads](overload-that-spreads.md) | Why one busy node overloaded its group, and how many lists should leave it |
| [shedding-overload](shedding-overload.md) | Turning the excess away unread, and making clients earn their retries |
| [admission](admission.md) | One account for each household, charged for memory and work, so that no client can take a node down |
| [small-budgets](small-budgets.md) | Why a flood took more than a small budget, and what HTTP/2 kept uncharged |
| [neighbours](neighbours.md) | Strangers in sum, a bound on disk, room for the hot list, and why jammed links failed edits |
| **Around it** | |
| [returning-clients](returning-clients.md) | Going back to a restarted node by degrees |
| [place-and-sight-at-the-call](place-and-sight-at-the-call.md) | An edit's place and sight are those of its call, and a rescue works on a copy of the tokens |
| [sealed-edits-in-libraries](sealed-edits-in-libraries.md) | One rule for every copy of an edit, the order of concurrent ones, resending, and keeping to one cluster |
| [many-calls-from-one-process](many-calls-from-one-process.md) | Gathering calls over HTTP, one logic for blocking and asyncio Python, and leaving a dead node |
| [outboxes](outboxes.md) | Queuing edits on a device, showing each once, and sharing the queue between tabs |
| [example-app](example-app.md) | Keys and names in Basketline, and what building it added to the product |
| [truthful-clients](truthful-clients.md) | What a client library may call final, and how its watch and its tokens keep up with its session |
| [security](security.md) | Signed credentials, checked at the door, and one switch for all of it |
| [lean-door](lean-door.md) | What a single call over HTTP or gRPC costs, and door threads that follow the load |
| [requests-in-place](requests-in-place.md) | Reading a pipeline's requests in place, opening tokens on the worker, and sending answers without a copy |
| [leases](leases.md) | Ending all that is open under a credential, on every route |
| [long-steps](long-steps.md) | Keeping a list's digest, and charging the steps that walk over a list |
| [narrow-credentials](narrow-credentials.md) | A signing key that mints no admin, mistakes that fail closed, and keeping web pages from an open node |
| [on-call](on-call.md) | Probes that are true in every state, draining for balancers, a log that holds nothing up, and identity providers |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Why tests on real processes failed now and then: mostly random timers and two bugs of twins, and seldom load |
| [erasing](erasing.md) | Masked rows, redacted outcomes, and how text leaves the store and the log |
| [feed](feed.md) | A Raft index as the cursor of all receipts, and many watches in one request |
| [watches](watches.md) | A watch as a read that waits, and 50,000 of them on one node |
| [migration](migration.md) | Opening what format 3 stored, by way of a backup that the old build takes |
| [finalising-by-itself](finalising-by-itself.md) | An upgrade ends after a day on the new build, which each member counts for itself |
| [rolling-upgrades](rolling-upgrades.md) | One format for the cluster, finalised in two steps, and how that is proved |
| [ci-in-phases](ci-in-phases.md) | Which suites may run side by side |
| [counting-a-claims-bytes](counting-a-claims-bytes.md) | Seeing an excess on one list through the noise of the network |
| [backups](backups.md) | Copying one replica, and knowing that it is whole |
| **Checking** | |
| [checking-histories](checking-histories.md) | Judging requests and answers from outside, without false alarms |
| [checking-quantities](checking-quantities.md) | Judging decreases and repeated edits, when no answer says what a replica had seen |
| [the-ledgers-objections](the-ledgers-objections.md) | Whether the store or the benchmark was wrong about removals in an overload, and objections that explain themselves |
| [checking-a-benchmark](checking-a-benchmark.md) | Checking every answer at over a million a second |
| [yardstick](yardstick.md) | A slice of the peak for one machine, what its generator costs, and failures counted by their cause |
| [simulation](simulation.md) | Whole clusters on one seeded thread, and the bugs that they showed |
| [audits](audits.md) | The past runs of the audit, and what it found |
| [checking-the-fast-paths](checking-the-fast-paths.md) | Held answers and filters under kills that lose unsynced writes, and one wrong quantity |
| [the-manual](the-manual.md) | Rewriting the manual for a newcomer, without losing a fact |
| [last-checks](last-checks.md) | A fresh clone, the packages, and what earlier releases wrote: what passed, and what did not finish |
| [long-checks](long-checks.md) | The last runs of the checks that are too long for CI |
| [figures-of-earlier-formats](figures-of-earlier-formats.md) | Faults, bad links, interfaces and other stores, as measured on formats 4 and 5 |
| [widening-the-simulator](widening-the-simulator.md) | The real store and map, rot, leaping clocks and an operator, and what each finds |
| [narrowing-the-simulators-allowances](narrowing-the-simulators-allowances.md) | Five things that the simulator excused, what fails without each, and what they hid |
| [model-checking](model-checking.md) | Searching every small state of rejoining and of the one-round-trip claim |
| [pinning-rules](pinning-rules.md) | A story, told by message, for each rule that safety rests on; invariants in production; mutation testing |
| [mistakes-on-the-second-design](mistakes-on-the-second-design.md) | Four planted mistakes that no longer failed their tests, and what the fuzzers found |
| [first-seeds-on-the-new-lattice](first-seeds-on-the-new-lattice.md) | What the simulator found when the lattice was replaced |
| [leads](leads.md) | Suspicions from reading, or from one sighting, that no test shows yet |
| [fixed-seeds](fixed-seeds.md) | Why CI has fixed seeds, and why five cases are run by hand |
| [flaky-tests](flaky-tests.md) | Why tests failed now and then, and what excuses a bare majority |
| **Measuring** | |
| [baseline](baseline.md) | The first commit that ran the peak's mix, against which later work is measured |
| [peak](peak.md) | Each bottleneck on the way to the peak, and what removed it |
| [cpu](cpu.md) | Fewer wake-ups and fewer looks at cold memory, and what saved nothing |
| [cpu-of-the-core](cpu-of-the-core.md) | Fast paths in the new lattice, rarer checkpoints and spare workers; both aims missed |
| [fast-path](fast-path.md) | Reads and edits in healthy shards, cold lists without a job, and why the hosts alone cannot halve the CPU |
| [cpu-of-claims](cpu-of-claims.md) | Steady Raft without the library's `Ready`, why 22 cold messages keep a claim dear, and a try at fewer |
| [plain-edits](plain-edits.md) | Short ways to merge and collect the common edit; collection at a third, and why a merge still waits for memory |
| [short-edits](short-edits.md) | An edit's answer is written while its token is warm, and held as bytes; reads go first; why prefetching a few calls ahead failed |
| [short-reads](short-reads.md) | Reads that give back kept bytes and the same token, and tokens that reuse their memory |
| [turns-in-two-halves](turns-in-two-halves.md) | What a turn does before the sync and during it; reads at the door, and why they were removed |
| [one-sender](one-sender.md) | What a node sends and syncs in a beat, and frames that all workers share |
| [cache-misses](cache-misses.md) | Huge pages, fewer allocations and larger leaves, why none was kept, and a way of measuring that misled |
| [cold-memory](cold-memory.md) | Huge pages without the stall, spare blocks and huge text, which gained nothing; and what pinning threads gains |
| [pgo](pgo.md) | A profile-guided build, what it gains, and what fat LTO and newer instructions do not |
| [last-figures](last-figures.md) | Format 6 in turn with the last release and the baseline, through each interface, and what stands in the way |
| [three-builds-measured](three-builds-measured.md) | The last release, the plain build and the profile-guided one, in turn, and what a full machine serves |
| [short-paths-measured](short-paths-measured.md) | What the short paths gained together on a quiet machine, and where the rest of the time is |
| [cadence](cadence.md) | What a turn costs whatever it carries, why slower beats for some work do not pay, and syncs that end on the beat |
| [three-commits](three-commits.md) | The present design in turn with 0.1.0 and the baseline, and two rows of bad links again |
| [comparing](comparing.md) | Measuring against Redis and etcd on equal terms |
| [excuses-taken-back](excuses-taken-back.md) | Excuses that the checks have lost |
| [flooded-node-left-calls-unanswered](flooded-node-left-calls-unanswered.md) | A flooded node left calls unanswered: the audit had stopped one of its threads |
| [limits-tried-again](limits-tried-again.md) | Trying to refute the limits again |
| [makers-of-ids](makers-of-ids.md) | Telling a copy from a stranger's edit by who made its id, and when |
| [parts-of-a-token](parts-of-a-token.md) | A library sends parts of tokens |
| [removed-item-on-an-old-disk](removed-item-on-an-old-disk.md) | What tells a removed add on an old disk from a new one, when every record of progress is lost |
| [epochs](epochs.md) | An accepted loss begins an epoch, and ids may be only a minute ahead |
| [review-of-losses](review-of-losses.md) | Which rows on losses are bugs and which are limits, and two checks that were too wide |
| [review-of-the-last-fixes](review-of-the-last-fixes.md) | A check that excused too much, three ways in which a resend still misses its add, and erased text that stays |
| [looser-checks](looser-checks.md) | Checks that are looser than on 757f6c95 |
| [cost-of-format-5](cost-of-format-5.md) | What the fixes of format 5 cost |
| [invariants-of-a-session](invariants-of-a-session.md) | What a library's session must keep true |
| [recovery-bugs-left-open](recovery-bugs-left-open.md) | Bugs of recovery that were weighed and left open |
| [seeds-that-did-not-settle](seeds-that-did-not-settle.md) | Seeds in which a healthy cluster did not settle |
| [a-backups-case-raced-its-adds](a-backups-case-raced-its-adds.md) | A backup's case raced its own adds |
| [repairs-that-broke-something](repairs-that-broke-something.md) | Repairs that broke something else |
| [seed-lacks-an-outcome-after-fast-clocks](seed-lacks-an-outcome-after-fast-clocks.md) | Seed 132002408: a replica lacks an outcome |

## Designs that are gone

Version 0.2.0 replaced three designs of 0.1.0 (`e3f7f27`):

- **The first lattice**, a `Bag` in which a removal took whatever its replica had seen, with folds, gaps in writers' numbers and send times.
- **Claims by holds**, in which witnesses stored an offer before Raft had it, with desks, recalls and adoption.
- **A TCP connection for each lane** between nodes. [quic](quic.md) replaced it.

These entries describe only those:

| File | The decision | See instead |
|---|---|---|
| [lattice](lattice.md) | How a list is held, so that an edit costs the same on a long list and a removal leaves nothing | [edits-that-carry-their-meaning](edits-that-carry-their-meaning.md) |
| [edit-names](edit-names.md) | Counting a repeated edit once and a decrease rightly, and what must be remembered for that | [edits-that-carry-their-meaning](edits-that-carry-their-meaning.md) |
| [late-copies-and-gaps](late-copies-and-gaps.md) | Repeats at an old disk, gaps in a writer's numbers, what a blind decrease takes and keeps, exact sums around a gap, and a busy item's size | [edits-that-carry-their-meaning](edits-that-carry-their-meaning.md) |
| [cpu-of-forgetting](cpu-of-forgetting.md) | Where named edits spent CPU, and collecting only when it pays | [cpu-of-the-core](cpu-of-the-core.md) |
| [one-round-trip](one-round-trip.md) | Claims at the floor from any region: three designs, built and measured | [claims-without-holds](claims-without-holds.md) |
| [figures-of-the-first-design](figures-of-the-first-design.md) | Every target and measurement from before the present lattice, claims and transport | [Performance](../docs/performance.md) |
| [checks-of-the-first-design](checks-of-the-first-design.md) | Long runs, planted mistakes and fuzzing, before the present lattice and claims | [Testing](../docs/testing.md) |

The decisions of these still hold, but their details and figures are partly of the old designs:

| Of | Entries |
|---|---|
| The first lattice | [collection](collection.md), [long-lists](long-lists.md), [checking-quantities](checking-quantities.md), [checking-a-benchmark](checking-a-benchmark.md), [truthful-clients](truthful-clients.md), [cpu](cpu.md), [peak](peak.md), [baseline](baseline.md), [comparing](comparing.md) |
| Holds | [succession](succession.md), [accepting-a-loss](accepting-a-loss.md), [holes-in-logs](holes-in-logs.md), [model-checking](model-checking.md), [pinning-rules](pinning-rules.md), [simulation](simulation.md), [audits](audits.md) |
| TCP lanes | [mesh](mesh.md), [jammed-lanes](jammed-lanes.md), [backlog](backlog.md), [thousand-nodes](thousand-nodes.md) |
