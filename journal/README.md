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

[Three earlier designs are gone](#designs-that-are-gone), and [the bugs](#bugs) have an index of their own.

## Every decision

| File | The decision |
|---|---|
| **The core** | |
| [protocol](protocol.md) | Where Trellis departs from the paper: two points instead of a freeze, and entries that name their turn |
| [edits-that-carry-their-meaning](edits-that-carry-their-meaning.md) | Fixing what an edit takes in its request. It replaces the rules of `lattice`, `edit-names` and `late-copies-and-gaps` |
| [decreases-as-a-flow](decreases-as-a-flow.md) | A decrease takes only from what it saw: the rule, long items, and the change from the old rule |
| [sums-and-checkouts-in-a-flow](sums-and-checkouts-in-a-flow.md) | What a checkout leaves of a flow, what a sum makes of it, which edits are sealed, and the oracle for all that |
| [review-of-the-flow](review-of-the-flow.md) | What a second reader checked in the oracle, planted in the rule, and broke |
| [order-of-edits](order-of-edits.md) | Keeping each edit before those that saw it, whichever copies a replica has |
| [consensus](consensus.md) | The `raft` crate, without ticks and without changes of configuration |
| [claims-without-holds](claims-without-holds.md) | Tentative Raft entries. They replace the holds of `one-round-trip` |
| [recovery-behind-a-gate](recovery-behind-a-gate.md) | One question in place of fifty names, by moves that keep every seed's digest |
| [taking-over](taking-over.md) | Replacing a silent leader that may wake, the wait for reports, and handing back |
| [hot-list](hot-list.md) | Why the hot list missed its targets, and what a takeover and a restart still wasted |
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
| [await-after](await-after.md) | Going past an earlier edit that may be lost or late, without forgetting it |
| [outbox-has-one-truth](outbox-has-one-truth.md) | An outbox decides in its store, and binds an edit to the last view |
| [own-edits-as-spans](own-edits-as-spans.md) | A session's own edits, as spans of dots |
| [remembering-ids](remembering-ids.md) | Remembering ids |
| [old-ids-beside-the-row](old-ids-beside-the-row.md) | Keeping a month-old list as small as a new one |
| [what-the-store-writes](what-the-store-writes.md) | Where the store's 3.6 KB for an edit come from |
| [seeds-of-lost-outcomes](seeds-of-lost-outcomes.md) | Six failing seeds, traced |
| [seen-by-the-answers](seen-by-the-answers.md) | Judging "seen" by the answers |
| [two-seeds-of-counting](two-seeds-of-counting.md) | Two seeds of 0a842926 that looked like miscounts |
| [what-an-entry-carries](what-an-entry-carries.md) | Letting an entry's rows prevail over a replica's, saving an edit that a run of shadows skipped, and recording which origins a list has retired |
| [own-harm-and-others](own-harm-and-others.md) | Telling a disk's own harm from what it has heard of, lists that were called lost, and the other failures of 40,000 seeds |
| [flapping-ways-were-marked](flapping-ways-were-marked.md) | Why a way that loses heartbeats is no longer marked as blocked |
| [absences](absences.md) | Which untidy lists a leader looks at, and where leaders go while a region is away or returns |
| [waiting-beside-one-harmed-disk](waiting-beside-one-harmed-disk.md) | Waiting for an operator beside one harmed disk |
| **The node** | |
| [storage](storage.md) | A log and an object store of our own, measured against the libraries |
| [long-lists](long-lists.md) | Writing a large object as a patch, inside the store |
| [noting-the-last-edits](noting-the-last-edits.md) | Telling that a hole has taken a shard's last edits, or may have |
| [unreadable-is-not-lost](unreadable-is-not-lost.md) | Stopping at a read error, unless peers have all that was stored |
| [elections-on-slow-disks](elections-on-slow-disks.md) | More time for each candidate while no majority is well |
| [disk-stalls](disk-stalls.md) | What the log waited for: small steps, paced rewrites, and a memory budget that counts edit ids |
| [steady-rewrites](steady-rewrites.md) | Checkpoints without waves, and a pace for rewrites that follows the garbage |
| [damage](damage.md) | Parity, holes and provisional objects, so that rot costs a block at most; scrubbing and comparing |
| [holes-in-logs](holes-in-logs.md) | Parity by pages, piecing Raft logs together, and edits whose predecessor is lost |
| [imports-refuse](imports-refuse.md) | A new counterexample to an import gets a refusal, and exit 0 means that the folder may go |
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
| [thousand-nodes](thousand-nodes.md) | What a thousand nodes cost, and two ways of making them cheaper that were not kept |
| [thousand-nodes-results](thousand-nodes-results.md) | The first design's figures on a thousand nodes, and from 5 to 50 machines |
| [hundreds-of-nodes](hundreds-of-nodes.md) | Why 300 nodes stormed their proxy with dials, and how those are paced |
| [whole-peak](whole-peak.md) | The peak on fifteen machines, a catch-up that crawled under load, and a large cluster that never finished starting |
| [fifty-thousand-seeds](fifty-thousand-seeds.md) | The 22 that failed, and two bugs that earlier runs found |
| [one-slow-node](one-slow-node.md) | Why one slow node overloaded its group: a controller that took it for a full link, a retry budget, and a lock |
| [restarts-under-load](restarts-under-load.md) | What a start, a crowded log and an absent region cost at the peak, and trials of the allocator and the beat |
| [shedding-overload](shedding-overload.md) | Turning the excess away unread, and making clients earn their retries |
| [admission](admission.md) | One account for each household, charged for memory and work, so that no client can take a node down |
| [small-budgets](small-budgets.md) | Why a flood took more than a small budget, and what HTTP/2 kept uncharged |
| [neighbours](neighbours.md) | Strangers in sum, a bound on disk, room for the hot list, and why jammed links failed edits |
| **Around it** | |
| [returning-clients](returning-clients.md) | Going back to a restarted node by degrees |
| [sealed-edits-in-libraries](sealed-edits-in-libraries.md) | One rule for every copy of an edit, the order of concurrent ones, resending, and keeping to one cluster |
| [many-calls-from-one-process](many-calls-from-one-process.md) | Gathering calls over HTTP, one logic for blocking and asyncio Python, and leaving a dead node |
| [outboxes](outboxes.md) | Queuing edits on a device, showing each once, and sharing the queue between tabs |
| [example-app](example-app.md) | Keys and names in Basketline, and what building it added to the product |
| [truthful-clients](truthful-clients.md) | What a client library may call final, and how its watch and its tokens keep up with its session |
| [security](security.md) | Signed credentials, checked at the door, and one switch for all of it |
| [lean-door](lean-door.md) | What a single call over HTTP or gRPC costs, and door threads that follow the load |
| [requests-in-place](requests-in-place.md) | Reading a pipeline's requests in place, opening tokens on the worker, and sending answers without a copy |
| [narrow-credentials](narrow-credentials.md) | A signing key that mints no admin, mistakes that fail closed, and keeping web pages from an open node |
| [on-call](on-call.md) | Probes that are true in every state, draining for balancers, a log that holds nothing up, and identity providers |
| [tests-that-failed-by-chance](tests-that-failed-by-chance.md) | Why tests on real processes failed now and then: mostly random timers and two bugs of twins, and seldom load |
| [erasing](erasing.md) | Masked rows, redacted outcomes, and how text leaves the store and the log |
| [feed](feed.md) | A Raft index as the cursor of all receipts, and many watches in one request |
| [watches](watches.md) | A watch as a read that waits, and 50,000 of them on one node |
| [migration](migration.md) | Opening what format 3 stored, by way of a backup that the old build takes |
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
| [widening-the-simulator](widening-the-simulator.md) | The real store and map, rot, leaping clocks and an operator, and what each finds |
| [narrowing-the-simulators-allowances](narrowing-the-simulators-allowances.md) | Five things that the simulator excused, what fails without each, and what they hid |
| [model-checking](model-checking.md) | Searching every small state of rejoining and of the one-round-trip claim |
| [pinning-rules](pinning-rules.md) | A story, told by message, for each rule that safety rests on; invariants in production; mutation testing |
| [mistakes-on-the-second-design](mistakes-on-the-second-design.md) | Four planted mistakes that no longer failed their tests, and what the fuzzers found |
| [first-seeds-on-the-new-lattice](first-seeds-on-the-new-lattice.md) | What the simulator found when the lattice was replaced |
| [leads](leads.md) | Suspicions from reading, or from one sighting, that no test shows yet |
| [flaky-tests](flaky-tests.md) | Why tests failed now and then, and what excuses a bare majority |
| **Measuring** | |
| [baseline](baseline.md) | The first commit that ran the peak's mix, against which later work is measured |
| [peak](peak.md) | Each bottleneck on the way to the peak, and what removed it |
| [cpu](cpu.md) | Fewer wake-ups and fewer looks at cold memory, and what saved nothing |
| [cpu-of-the-core](cpu-of-the-core.md) | Fast paths in the new lattice, rarer checkpoints and spare workers; both aims missed |
| [fast-path](fast-path.md) | Reads and edits in healthy shards, cold lists without a job, and why the hosts alone cannot halve the CPU |
| [cpu-of-claims](cpu-of-claims.md) | Steady Raft without the library's `Ready`, and why 22 cold messages keep a claim dear |
| [plain-edits](plain-edits.md) | Short ways to merge and collect the common edit; collection at a third, and why a merge still waits for memory |
| [short-reads](short-reads.md) | Reads that give back kept bytes and the same token, and tokens that reuse their memory |
| [turns-in-two-halves](turns-in-two-halves.md) | What a turn does before the sync and during it; reads at the door, and why they were removed |
| [one-sender](one-sender.md) | What a node sends and syncs in a beat, and frames that all workers share |
| [cache-misses](cache-misses.md) | Huge pages, fewer allocations and larger leaves, why none was kept, and a way of measuring that misled |
| [pgo](pgo.md) | A profile-guided build, what it gains, and what fat LTO and newer instructions do not |
| [three-commits](three-commits.md) | The present design in turn with 0.1.0 and the baseline, and two rows of bad links again |
| [comparing](comparing.md) | Measuring against Redis and etcd on equal terms |
| [excuses-taken-back](excuses-taken-back.md) | Excuses that the checks have lost |
| [flooded-node-left-calls-unanswered](flooded-node-left-calls-unanswered.md) | A flooded node left calls unanswered: the audit had stopped one of its threads |
| [limits-tried-again](limits-tried-again.md) | Trying to refute the limits again |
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

## Bugs

One file for each bug that has been found since `861fd06`: how it showed, its cause, the fix, its test and its cost. Where a file
above says otherwise, these are the later word. [The README](../README.md#known-issues) and [the known issues](../docs/known-issues.md) have what is still open, in a user's words.

### Open, wholly or in part

Each says what is left, and whether a fix for that has been tried.

- [Wrong answers after holes in logs and an accepted loss](bug-five-seeds-with-holes.md)
- [While a region was away, busy lists outgrew a node's memory and shut out every other list](bug-busy-lists-fill-memory.md)
- [Lost edits were reported where none was lost](bug-false-alarm-of-lost-edits.md)
- [A hole in one list stops a bare majority's whole shard](bug-hole-stops-a-bare-majority.md)
- [One edit or claim can count a much-edited item anew](bug-one-edit-recounts-its-item.md)
- [Tentative entries beside lost ones](bug-tentative-entries-beside-lost-ones.md)
- [A node that left took its knowledge of a loss with it](bug-leaving-node-erased-its-loss.md)
- [A sound founder or heir counted as harmed, and a minority's faults stopped a shard](bug-sound-newcomers-counted-as-harmed.md)
- [Queues of changes were bounded by a count, and a change can be a megabyte](bug-queues-counted-long-changes-as-one.md)
- [Unread pipelines stopped other households on a gateway's connection](bug-unread-pipelines-stopped-a-gateway.md)
- [A catch-up yielded to a slow machine for as long as the load lasted](bug-catch-up-yielded-for-ever.md)
- [A replica that restarts behind a cut refuses old ids](bug-restarted-replica-refuses-old-ids.md)
- [A few hundred unread puts took a list's memory](bug-unread-puts-filled-a-list.md)
- [A writer's edit expired within minutes on a busy list](bug-writers-edit-expired-on-a-busy-list.md)
- [After an accepted loss, a list's new steps destroyed its whole receipts, and its erase missed them](bug-given-up-receipts.md)
- [The repeat of a decrease that had no id took too little](bug-jumps-overtook-a-repeat.md)
- [A step over a large backlog held up other lists](bug-checkout-of-a-backlog-held-up-others.md)
- [A sudden cap passed for a cut](bug-sudden-cap-passed-for-a-cut.md)
- [Collection filled narrow links, and starved other lists' claims](bug-collection-filled-narrow-links.md)
- [The last release's libraries jammed on format 5's tokens](bug-older-libraries-jammed-on-longer-tokens.md)
- [A rescue that ended after `forget` left an empty token](bug-rescue-after-forget-left-an-empty-token.md)
- [An outbox dropped items that were added offline](bug-outbox-dropped-offline-items.md)
- [A view lacked its session's add under a queued decrease](bug-view-lacked-its-sessions-add.md)

### What is left is a limit

[The faults page](../docs/faults.md) or [the clients' guide](../clients/README.md#edits-that-are-sent-again) has each in a user's words.

- [A second machine on a node's folder made an edit count twice](bug-unknown-copy-repeats-an-edit.md)
- [Four healthy regions never ordered](bug-bar-outlived-its-leader.md)
- [`sync: all` missed the edits of a second copy of a node](bug-copied-folder-took-unseen-edits.md)
- [Edits from a restored or returning disk were undone, or swallowed later adds](bug-edits-from-a-returning-disk.md)
- [A region with an empty or old disk counted as heard, though its edit was only at an unheard peer](bug-emptied-region-counted-as-heard.md)
- [Another cluster's folder acknowledged edits behind a cut](bug-foreign-folder-took-edits.md)
- [A held claim that was in a hole on every disk got a second winner](bug-held-claim-in-every-hole.md)
- [No claim worked after wrong clocks were put right](bug-no-claims-after-wrong-clocks.md)
- [An old disk showed what a set had replaced](bug-old-disk-shows-what-a-set-replaced.md)
- [A removed add was bought through its twin](bug-removed-add-bought-through-its-twin.md)
- [Removed and retired edits came back when a loss was accepted](bug-retired-edits-return-after-a-loss.md)
- [A session was called lost while its edit was reaching a peer](bug-session-lost-while-its-edit-waits.md)
- [A replayed claim let the `remove` after it take a later add](bug-replay-widened-a-remove.md)
- [An old disk behind a cut served seats that it had given up](bug-old-disk-served-seats-it-had-left.md)
- [Two harmed disks can stop a shard that has lost nothing](bug-two-harmed-disks-stop-a-shard.md)

### Not tried yet

- Timeouts of ordinary claims for 40 s after a hot list's leader came back from isolation. They were seen once, and [two tries](bug-hot-lists-on-starved-nodes.md) did not reproduce them.
- One `behind` where `session_lost` was due, which [the audit](audits.md#where-it-stood) saw once.
- [The leads](leads.md).
- [The seeds that have failed and are not yet stories](../docs/testing.md#the-latest-results).
- The limits that the guarantees and the older files here admit, but that no test shows yet.

### Fixed

Many were bugs of [the designs that are gone](#designs-that-are-gone), and name code and tests that went with those.

- [A second checkout during a heal loses a part of a decrease](bug-partly-displaced-decrease-was-spent.md)
- [The repeat of a call that timed out behind the outbox missed the queued edit](bug-waiting-call-missed-the-queued-edit.md)
- [Two imports missed a repeat that both folders had collected](bug-two-imports-missed-a-repeat.md)
- [A token did not read back as it was read](bug-token-read-back-without-its-filter.md)
- [A reset that met an import took the same amount twice](bug-step-raced-an-import.md)
- [Claims waited for a snapshot from a peer that lost its frames](bug-snapshot-waited-for-a-lossy-source.md)
- [A text that was prepared again carried every answered edit](bug-second-text-carried-answered-edits.md)
- [The rescue of a queued edit closed its list at the majority](bug-rescued-queued-edit-named-nothing.md)
- [A rescue skipped adds that its copies named](bug-rescue-skipped-an-add-that-it-named.md)
- [A remove missed what its caller's repeat of a claim had shown](bug-remove-after-a-repeated-claim.md)
- [Prepared adds crowded out the first copy of a remove](bug-prepared-adds-crowded-out-a-first-copy.md)
- [A session's own repeats kept it stranded](bug-own-repeats-kept-a-session-stranded.md)
- [One peer's word filled a gap in the log](bug-one-peers-word-filled-a-gap.md)
- [An offer waited for a candidate that had lost](bug-offer-waited-for-a-beaten-candidate.md)
- [After a store was emptied, a remove took another tab's add](bug-numbers-collided-after-an-emptied-store.md)
- [A list's next retirement hid a lost one](bug-next-retirement-hid-a-lost-one.md)
- [The token of `stale_token` was itself called too old](bug-fresh-token-blurred-its-own-item.md)
- [A token from before an accepted loss took later adds, or waited for ever](bug-token-from-a-lost-history.md)
- [A token of format 4 needed an edit that its session never read](bug-old-token-needed-an-unread-edit.md)
- [At an old disk, a repeated add shows beside the `set` that had seen it](bug-repeat-at-an-old-disk-escapes-a-set.md)
- [The repeat of a claim whose turn was given up ran again](bug-lost-claim-ran-again.md)
- [A longer route closed the window](bug-longer-route-closed-the-window.md)
- [A pause passed for a full link](bug-pause-passed-for-a-full-link.md)
- [`edits_behind` missed the edits that waited in a queue](bug-edits-behind-missed-a-queue.md)
- [Handshakes took P-384](bug-handshakes-took-p384.md)
- [Small frames ended a gRPC client's connection](bug-small-frames-ended-a-connection.md)
- [Full links left claims in doubt](bug-full-links-left-claims-in-doubt.md)
- [A `set` under an erase's token left another copy of an erased add](bug-erases-token-named-no-erased-edit.md)
- [An erased add returned from a disk that was declared destroyed](bug-erased-add-returned-from-a-destroyed-disk.md)
- [An edit under a token from before an import took nothing](bug-edit-missed-an-imported-sum.md)
- [A long message crawled, since dropped pages never narrowed its window](bug-dropped-pages-widened-the-window.md)
- [A token that was sent in parts forgot an add from before the upgrade](bug-divided-token-forgot-an-older-add.md)
- [A carried decrease took nothing once over 16 others had displaced it](bug-displaced-decrease-took-nothing.md)
- [A decrease took its session's later add, if only one was queued](bug-decrease-took-an-add-across-the-outbox.md)
- [A command in doubt hid its id](bug-command-in-doubt-hid-its-id.md)
- [The repeat of a carried decrease got `id_reused`](bug-carried-decreases-repeat-was-called-reused.md)
- [Sound disks passed for old ones after a power cut](bug-answer-was-outrun-by-its-own-life.md)
- [Hot lists made other lists' claims time out](bug-hot-lists-on-starved-nodes.md)
- [Flooded streams kept a starved node from answering the others](bug-flooded-streams-kept-the-thread.md)
- [One bad sector in the log stopped a node at every start](bug-bad-sector-failed-every-write.md)
- [A copy of an edit waited in a paused node, and counted again](bug-first-copy-in-a-paused-node.md)
- [The first copy of a decrease came last, and took a later add](bug-late-first-copy-of-a-decrease.md)
- [A writer that counted from 1 again beside new ids lost an add](bug-numbers-outlived-their-ids.md)
- [A second copy of an add can move a quantity near zero](bug-repeated-add-forgives-a-decrease.md)
- [A fresh token from an old disk was called too old](bug-fresh-token-of-an-old-disk.md)
- [One id that was no UUID broke a Python client for good](bug-bad-id-broke-a-python-client.md)
- [Rust repeated a `remove` with the session's present token](bug-handover-lost-its-empty-token.md)
- [A settled edit let the `remove` after it take a later add](bug-settled-edit-widened-a-remove.md)
- [The token of an edit that was not sent widened its repeat](bug-token-of-an-unsent-edit.md)
- [The operator's commands believed whoever answered at a node's address](bug-commands-believed-whoever-had-the-address.md)
- [A kill just after `accept-loss` hid the edits that had followed it](bug-edit-on-an-unstored-lineage.md)
- [One slow clock got right ids refused while only a bare majority's clocks were known](bug-bare-majority-believed-a-slow-clock.md)
- [An edit was refused as late in the instant in which the voted time jumped](bug-jump-of-the-voted-time-refused-an-edit.md)
- [A shard waited for a snapshot that its source could not finish](bug-source-withheld-a-snapshot.md)
- [Two replicas began one lineage from different states](bug-two-replicas-began-one-lineage.md)
- [`trellis node remove` said that an awaited disk held nothing](bug-remove-called-an-awaited-disk-empty.md)
- [A crash just after `accept-loss` lost the claims that had followed it](bug-lineage-began-again-at-another-turn.md)
- [Rust took a counter's edit for a list's](bug-list-and-counter-shared-terms.md)
- [A slow handshake shortened Python's wait for a decrease](bug-slow-handshake-shortened-a-wait.md)
- [The console told a winner that she had lost](bug-console-resent-a-claim.md)
- [An answered `remove`, made again under its id, took a later add](bug-answered-remove-made-again.md)
- [Damage to the log's last write passed for a torn write](bug-last-write-damaged.md)
- [A session was called lost while its edit waited inside a claim](bug-session-lost-while-its-edit-was-in-a-claim.md)
- [The simulator missed a turn, and blamed a sound token](bug-simulator-missed-a-turn.md)
- [A repeated removal was acknowledged by a replica that did not store it](bug-repeated-removal-was-not-stored.md)
- [An accepted loss gave up claims that the logs still had](bug-accepted-loss-gave-up-logged-claims.md)
- [Accepting a loss voided disks whose shards had lost nothing](bug-a-loss-voided-sound-disks.md)
- [A backup passed for whole over a known loss](bug-backup-hides-a-known-loss.md)
- [A backup passed for whole though a majority had lost its disks](bug-backup-hides-a-lost-majority.md)
- [A backup through a replaced machine passed for whole](bug-backup-through-a-replaced-machine.md)
- [A backup passed for whole though it had read a shard that was being refilled](bug-backup-read-a-shard-that-came-back.md)
- [A restore changed which regions a claim had not heard](bug-restore-changed-who-was-unheard.md)
- [In a browser, a claim that had won was called refused](bug-browser-resent-a-refused-claim.md)
- [Two libraries sent a credential without TLS](bug-credential-sent-in-clear.md)
- [A `set` left an add that its own session had settled](bug-set-missed-a-settled-add.md)
- [A starting node let requests hang until it had recovered](bug-starting-node-let-requests-hang.md)
- [A majority of emptied disks passed for a restore](bug-lost-majority-passed-for-a-restore.md)
- [A restart made a node forget an edit that its log had lost](bug-gap-in-a-log-was-forgotten.md)
- [A backup waited for undecided claims in every shard, at every replica](bug-backup-waited-in-every-shard.md)
- [A checkout after many repeated removes held its thread for minutes](bug-checkout-after-repeated-removes.md)
- [A claim ran again after a repair and a crash](bug-claim-ran-again-after-a-repair.md)
- [Waiting claims each copied a list that had grown meanwhile](bug-claims-copy-a-growing-list.md)
- [Collecting one busy list failed the claims of other lists](bug-collection-held-up-other-lists.md)
- [A folder gave up its votes for an empty twin that it could not see](bug-copy-retired-beside-an-empty-twin.md)
- [Every user of the machine could read a node's data](bug-data-folder-readable-by-all.md)
- [Dead machines could not be given up](bug-dead-machines-could-not-be-given-up.md)
- [Edits that took milliseconds were priced at 80 µs](bug-dear-edits-at-a-flat-price.md)
- [A session's decrease was undone by a second copy of its own set](bug-decrease-died-with-a-second-copy-of-a-set.md)
- [A graceful stop left calls in doubt](bug-graceful-stop-left-doubts.md)
- [Edits were lost among hundreds of repeated ones](bug-decrease-lost-among-repeats.md)
- [`node remove --destroyed` gave up another machine's disk](bug-destroyed-named-the-wrong-disk.md)
- [A dead node passed for one that leaves](bug-dead-node-passed-for-leaving.md)
- [An edit on top of turns that were given up stalled its replica](bug-edit-on-given-up-turns.md)
- [Emptied founders entered the cluster that a restore was to replace](bug-emptied-founders-entered-the-old-cluster.md)
- [An emptied heir inherited again, and hid the loss of a majority](bug-emptied-heir-inherited-again.md)
- [Expired outcomes were reported as lost](bug-expired-outcomes-pass-for-lost.md)
- [A start trusted what a failed sync had left in memory](bug-failed-sync-is-forgotten.md)
- [A device whose clock is fast resent an edit after nodes had forgotten it](bug-fast-device-resends-too-long.md)
- [Nodes that a restore forgot never looked around](bug-forgotten-nodes-never-looked.md)
- [A lost list that turned up was still reported as lost](bug-found-list-stays-lost.md)
- [A full node never erased the shards that had left it](bug-full-node-never-let-go.md)
- [A node on an empty folder exited if its disk filled while it waited](bug-new-node-exited-on-a-full-disk.md)
- [A full node handed over on a map that it could not save](bug-handed-over-on-an-unsaved-map.md)
- [A heal filled a disk that had room for all it fetched](bug-heal-filled-the-disk.md)
- [A loss that was accepted over HTTP voided no folder](bug-loss-accepted-over-http.md)
- [A session whose claim was given up got `behind` for good](bug-token-of-a-given-up-claim.md)
- [Merging a backlog held up other lists, and got the busy lists' own edits refused](bug-heal-held-up-other-lists.md)
- [A new tenant forgot the lives that the last one knew](bug-heir-forgot-lives.md)
- [A shard waited for an operator after its logs rotted soon after a move](bug-heir-of-a-rotten-log-counts-as-empty.md)
- [An heir's snapshot passed for sound beside a hole](bug-heirs-snapshot-passed-for-sound.md)
- [A new leader skipped a claim that was held on a lost list](bug-held-claim-on-a-lost-list.md)
- [A decrease outlived its add while a removal hid it](bug-hidden-decrease-outlived-its-add.md)
- [Closing an idle connection lost the frame that was on its way](bug-idle-connection-lost-a-frame.md)
- [Ids from ahead: edits were refused for them, and outcomes kept for a day](bug-ids-from-ahead.md)
- [Large lists that were edited all the time could take any amount of memory](bug-large-lists-in-use-have-no-bound.md)
- [A late repeat of a decrease swallowed its session's next add](bug-late-repeat-swallowed-an-add.md)
- [A replica waited out an old round trip before it asked again to rejoin](bug-rejoin-waited-out-an-old-round-trip.md)
- [A late scrub closed a hole that was not repaired](bug-late-scrub-closes-a-hole.md)
- [Libraries sent removes that could take later adds, or nothing](bug-library-remove-without-only-seen.md)
- [A data folder was still in use just after it was closed](bug-lock-outlived-its-folder.md)
- [A client that was alone was shed for taking more than its share](bug-lone-client-shed-as-unfair.md)
- [A batch of lookups loaded every receipt at once](bug-lookups-load-every-receipt.md)
- [A loss was reported during a slow refill](bug-loss-reported-during-a-slow-refill.md)
- [A loss was reported just after a start or a heal, though a whole copy was left](bug-loss-reported-just-after-a-start.md)
- [Moved folders gave up their seats to empty machines](bug-moved-folders-gave-up-their-seats.md)
- [A repair waited for ever for a node that had lost its seat](bug-names-asked-of-a-node-that-had-left.md)
- [A new gap in a writer's numbers was given up with an old one](bug-new-gap-given-up-with-an-old-one.md)
- [After a change of leader, a claim could carry thousands of edits](bug-new-leader-left-a-churn-unagreed.md)
- [Rust's bare calls counted a numbered edit once for each resend](bug-numbered-edit-gets-a-new-id.md)
- [Two old disks verified each other's reads](bug-old-disks-verified-each-other.md)
- [Folders from before a loss kept starting again](bug-old-folders-kept-starting-again.md)
- [Folders from before an accepted loss served on together](bug-old-folders-returned-together.md)
- [A damaged new tenant and the node that it had replaced waited for each other](bug-old-tenant-kept-silent.md)
- [A log from an earlier tenancy hid the loss of a majority](bug-old-tenants-log-hid-a-loss.md)
- [One hole stopped a shard beside a founder or an heir that was behind](bug-one-hole-and-a-newcomer.md)
- [A claim ran twice under one id](bug-one-horizon-for-all-shards.md)
- [One shard in mid-move kept a whole node from being vouched for](bug-one-new-seat-barred-a-vouch.md)
- [One word was taken for two disks](bug-one-word-for-two-disks.md)
- [A large list went back further than its damage called for](bug-patches-beneath-a-hole.md)
- [A node served its peers before its own clients](bug-peers-before-clients.md)
- [A Python call outlived its deadline](bug-python-outlives-its-deadline.md)
- [A restore on a removed machine closed a healthy node](bug-rehearsal-closed-a-healthy-node.md)
- [A remove in a store's hole took nothing](bug-remove-in-a-hole.md)
- [Removes behind a gap had no bound](bug-removes-behind-a-gap.md)
- [A repair during another list's collection could give a second winner](bug-repair-during-a-collection.md)
- [A `set` repeated in another process left its own session's add](bug-repeat-elsewhere-misses-own-add.md)
- [One household's repeats made a shard give up on an absent replica](bug-repeats-make-a-shard-forget.md)
- [A restart beside an empty disk passed for a founding](bug-restart-passed-for-a-founding.md)
- [An answered checkout was lost, though three disks held it](bug-restarted-peer-refuted-a-hold.md)
- [Restarts during a restore stopped its shards](bug-restarts-stopped-a-restore.md)
- [A Rust watch that was cancelled often never showed a list](bug-rust-watch-cancelled-often.md)
- [A Rust watch stayed on a dead connection](bug-rust-watch-on-a-dead-connection.md)
- [Edits that had been salvaged out of order looked like a gap](bug-salvaged-edits-out-of-order.md)
- [A full queue or a slow link defeated an exchange in the same way at every try](bug-same-shards-lost-every-round.md)
- [A session was called lost while a held claim had its edit](bug-session-lost-while-its-edit-is-held.md)
- [A session waited for ever for a node that had left](bug-session-waited-for-a-node-that-had-left.md)
- [Signs that three disks had lost a claim were dropped on the way](bug-signs-of-a-loss-were-dropped.md)
- [A graceful stop panicked while clients were connected](bug-sigterm-panicked.md)
- [Small HTTP/2 frames pinned read buffers](bug-small-frames-pin-buffers.md)
- [A loss that was accepted by a stale map left two clusters](bug-stale-map-forked.md)
- [A replica kept the quantity that an earlier build had stored for a long item](bug-stored-quantity-of-a-long-item.md)
- [Losses were forgotten when there were too many to name](bug-too-many-losses-to-name.md)
- [Two empty disks and a hole in a third gave a second winner](bug-two-empty-disks-and-a-hole.md)
- [Two new tenants of one shard waited for each other after a power cut](bug-two-heirs-wait-for-each-other.md)
- [Two households could shut everybody out of a node](bug-two-households-shut-out-all.md)
- [Two old disks forked every list](bug-two-old-disks-forked-lists.md)
- [A leader that could not commit kept lists in memory](bug-untidy-lists-pinned-by-a-jam.md)
- [A node that `accept-loss` failed to tell could erase the last copy](bug-untold-folder-erased-its-copies.md)
- [An operator's word overruled what peers knew](bug-vouch-overruled-the-peers.md)
- [A vouched life outlived its disk](bug-vouched-life-outlived-its-disk.md)
- [A joiner that waited took connections and answered nothing](bug-waiting-joiner-answered-nothing.md)
- [A waiting node closed connections without saying so](bug-waiting-node-closed-connections.md)
- [A watch went silent when its shard left and came back](bug-watch-deaf-after-a-reversed-move.md)
- [A winner's repeat was told `id_expired`](bug-winner-told-expired.md)
- [A lost turn without a claim makes `accept-loss` give up logged claims](bug-lost-turn-takes-logged-claims.md)
- [A claim under another's id was told `won`](bug-reused-id-was-told-won.md)
- [A list's stamps stayed in the future after the clocks were put right](bug-stamps-stay-in-the-future.md)
- [A list refused right ids for weeks after all clocks had been ahead](bug-watermark-stayed-in-the-future.md)
- [Right ids are refused as too far ahead](bug-right-ids-refused-as-ahead.md)
- [A repair never ended, since it took an edit that it lacked for retired](bug-repair-took-a-lost-edit-for-retired.md)
- [A restart undid `accept-loss`](bug-accepted-loss-came-back.md)
- [A list's second accepted loss gave a second winner, or never ended](bug-second-loss-of-a-list.md)
- [`vouch` misses nodes that have moved while the map has no majority](bug-commands-miss-nodes-that-have-all-moved.md)
- [A backup failed while the cluster grew](bug-backup-failed-while-shards-moved.md)
- [A collection moved the quantity of a long item](bug-collection-moved-a-long-item.md)
- [Decreases that roamed between removes took the square of their number](bug-decreases-among-removes-froze-nodes.md)
- [A sum forgets a decrease or a `set` that a returning disk's edit needs](bug-sums-forget-what-a-returning-disk-needs.md)
- [A node that waits to enter its cluster relays nothing](bug-waiting-node-relays-nothing.md)
- [A loss goes unreported if rot takes the edit's row, the base and the log](bug-loss-without-a-trace.md)
- [A link that had flapped gave way to a route that carried only heartbeats](bug-flapped-link-yields-to-a-blocked-way-round.md)
- [The Rust client sent calls to another cluster at a dead member's address](bug-client-wandered-into-another-cluster.md)
- [A stored edit was spent on another cluster](bug-stored-edit-spent-on-another-cluster.md)
- [The first copy of a remove came last, and took later adds for good](bug-late-first-copy.md)
- [A leader kept its shard while only its heartbeats got through](bug-leader-behind-blocked-lanes.md)
- [One node's fast clock made a library repeat an edit for too long](bug-one-fast-node-dated-an-id.md)
- [One item's concurrent changes froze every node](bug-one-item-freezes-nodes.md)
- [Each repeated edit has a long item counted anew](bug-one-repeat-recounts-its-item.md)
- [A `remove` after a brief claim took nothing](bug-remove-after-a-brief-claim.md)
- [Logged claims were trimmed before an operator could accept a loss](bug-claims-trimmed-before-the-word.md)
- [A remove in a hole makes its list as large as its shard is old](bug-remove-in-a-hole-names-every-origin.md)
- [The repeat of a `remove` brings back what its first copy took](bug-repeat-brings-back-what-was-removed.md)
- [A `set` under a stored id left an add that was replayed under one](bug-replayed-add-is-missed-by-a-set.md)
- [A writer that returned after a month was taken to have a gap](bug-returning-writer-had-a-gap.md)
- [A removed add came back with a disk that had been declared destroyed](bug-removed-add-returned-with-a-destroyed-disk.md)
- [An item is never summed after a `set` whose session saw a lost edit](bug-set-of-a-lost-session-is-never-summed.md)
- [A writer that stopped sending ids was taken to have a gap](bug-writer-that-dropped-its-ids.md)
- [The fresh token of a lookup was called too old](bug-fresh-token-of-a-lookup.md)
- [A node that has only other shards relays nothing](bug-node-of-other-shards-relays-nothing.md)
- [A late decrease under a stored id took a later add](bug-late-decrease-under-a-stored-id.md)
- [An id that was a little fast made a late decrease seem prompt](bug-fast-id-hid-a-late-decrease.md)
- [A session was called lost while a seat's next tenant had its edit](bug-last-copy-at-a-next-tenant.md)
- [A sound disk refused a read after restarts](bug-sound-disk-refused-a-read.md)
- [A machine that wakes from a suspension takes late copies](bug-woken-machine-takes-a-late-copy.md)
- [A `set` that a library had held back took too little when it was repeated](bug-held-back-set-takes-too-little.md)
- [Two minutes of slow clocks made a list forget its writers](bug-slow-clocks-forgot-writers.md)
- [A sound heir refused reads after a restart beside a damaged peer](bug-restarted-heir-refused-reads.md)
- [Read errors that passed made a node destroy intact data](bug-passing-read-errors.md)
- [An upgrade can change the outcome of a claim or checkout of a long item](bug-upgrade-changes-an-outcome.md)
- [An edit that had been salvaged passed for lost after a second hole](bug-salvaged-edit-passed-for-lost.md)
- [A restarted node kept to a jammed way, and did not rejoin](bug-rejoin-kept-to-a-jammed-way.md)
- [A batch forked a list, and two shoppers won one item](bug-a-batch-forked-a-list.md)
- [A few batches held up every node](bug-a-few-batches-hung-every-node.md)
- [An id had another fate for each request that named it](bug-an-id-had-several-fates.md)
- [Three answers made a session see what they did not show](bug-answers-widened-what-a-session-saw.md)
- [An edit in doubt whose session had seen no list was made to take nothing](bug-blind-edit-was-made-to-take-nothing.md)
- [Busy sessions starved a watch of many lists](bug-busy-sessions-starved-a-watch-of-many.md)
- [`can-stop` let the only relay stop](bug-can-stop-let-a-relay-stop.md)
- [`trellis checkout` in doubt named no round](bug-checkout-in-doubt-named-no-round.md)
- [A checkout swallowed a decrease](bug-checkout-swallowed-a-decrease.md)
- [TypeScript's `claimAll` claimed what its array held later](bug-claim-all-read-its-array-late.md)
- [Commands believed another cluster at a member's address](bug-commands-believed-another-cluster.md)
- [The console erased another list than the chosen one](bug-console-erased-a-namesake.md)
- [The console called a request refused that had taken effect](bug-console-refused-a-second-copy.md)
- [A household's debt grew without end, and stopped sockets](bug-debts-that-nothing-slowed.md)
- [One early view made every later queued removal take nothing](bug-early-view-voided-queued-removals.md)
- [After a browser's storage was cleared, a queued edit vanished](bug-edit-vanished-after-a-cleared-store.md)
- [Errors on the way from the log to a list were swallowed, or stopped the node](bug-errors-between-log-and-list.md)
- [The example did not start with `--dir`](bug-example-dir-twice.md)
- [A double click acted on two different things](bug-example-double-click.md)
- [Erased text stayed on open pages, and a late + brought it back](bug-example-erased-text.md)
- [Notices outlived what they told of](bug-example-stale-notices.md)
- [Two shoppers both read "You have it"](bug-example-two-holders.md)
- [After a call with no answer, the example showed two holders or invited a second checkout](bug-example-calls-without-an-answer.md)
- [Text that was being typed in came back after an erase](bug-example-draft-undid-an-erase.md)
- [A claim was told `id_expired`, and won after a crash](bug-expired-id-ran-after-a-crash.md)
- [A failed login took a prepared edit out of its session's order](bug-failed-login-unordered-an-edit.md)
- [A stranded session of 150 edits was never rescued from afar](bug-far-majority-never-rescued-a-session.md)
- [The feed said that nothing was new when it could not know](bug-feed-believed-it-was-current.md)
- [After a restore, the feed skipped receipts](bug-feed-had-a-gap-after-a-restore.md)
- [Pages of the feed, and watches of many lists, escaped the account of memory](bug-feed-pages-and-many-watches-were-not-charged.md)
- [A poll of the feed failed while its first address was cut off](bug-feed-poll-waited-twice.md)
- [After `accept-loss`, the feed skipped new receipts](bug-feed-skipped-after-an-accepted-loss.md)
- [An acceptance that had done its work was resumed after a restart](bug-finished-acceptance-was-resumed.md)
- [A worker that was forked during a lookup never connected](bug-fork-during-a-lookup-hung.md)
- [A worker that was forked beside an idle outbox found its store locked](bug-fork-locked-an-idle-outboxs-store.md)
- [A founder that was given `--join` left its addresses](bug-founder-with-join-left-its-addresses.md)
- [A full token let a removed add be bought through its other copy](bug-full-token-let-a-removed-add-be-bought.md)
- [A generator of edits could hang every Python client of a process](bug-generator-hung-every-python-call.md)
- [An id whose outcome was given up ran again if it was dated ahead](bug-given-up-ids-ran-again.md)
- [The removal of a node whose disk hangs stopped after 64 shards](bug-hung-disk-stopped-all-moves.md)
- [An import brought won edits of an item that the cluster held](bug-import-brought-won-edits-of-a-held-item.md)
- [An import called a damaged folder whole](bug-import-called-a-damaged-folder-whole.md)
- [An import dropped a sum](bug-import-dropped-a-sum.md)
- [An import dropped adds that came after a claim](bug-import-dropped-adds-after-a-claim.md)
- [An import failed on a read-only folder](bug-import-failed-on-a-read-only-folder.md)
- [An import gave back what a take took](bug-import-gave-back-a-take.md)
- [An import guessed what a claim had won](bug-import-guessed-what-a-claim-won.md)
- [An import mixed up two migrations](bug-import-mixed-up-two-migrations.md)
- [An import overlooked a claim that was only logged](bug-import-overlooked-a-logged-claim.md)
- [An import overlooked the steps of a folder beside a busier cluster](bug-import-overlooked-steps-beside-a-busier-cluster.md)
- [An import skipped a backlog that a claim had overtaken](bug-import-skipped-an-overtaken-backlog.md)
- [An import skipped the edits that a loss had given up](bug-import-skipped-edits-after-a-loss.md)
- [An import skipped edits that were made during the backup](bug-import-skipped-edits-made-during-a-backup.md)
- [An imported set added to what it had replaced](bug-imported-set-added-to-what-it-replaced.md)
- [An invalid prepared edit blocked its item's later ones in other sessions](bug-invalid-prepared-edit-blocked-the-next.md)
- [After `accept-loss`, an item whose holder was in doubt could be won again](bug-item-in-doubt-was-won-again.md)
- [A provider's last signing key could not be withdrawn](bug-last-key-could-not-be-withdrawn.md)
- [A receipt was dropped hours after its checkout](bug-late-checkout-lost-its-receipt.md)
- [Two logs in memory were bounded by counts and times, and not by bytes](bug-logs-in-memory-were-bounded-by-count.md)
- [One household's long answers made others' edits `unknown`](bug-long-answers-dropped-short-ones.md)
- [Over 4,096 logged claims of a rotten list were all dropped](bug-long-log-dropped-for-a-lost-row.md)
- [A lookup showed erased text to the erase's token](bug-lookup-showed-erased-text.md)
- [A watch of many lists ended if its first login failed](bug-many-watch-gave-up-on-a-failed-login.md)
- [Python's watch of many lists let a session see what its caller had not got](bug-many-watch-saw-for-its-caller.md)
- [A watch of 1,000 lists ended them all with `too_large`](bug-many-watches-ended-as-too-large.md)
- [The migration called a log that was cut short whole](bug-migration-called-a-cut-log-whole.md)
- [A store that the new Python library had opened jammed the last release's](bug-new-python-store-jammed-the-last-release.md)
- [After nine edits without a read, a remove took adds that its session never saw](bug-ninth-edit-widened-a-remove.md)
- [Restarted nodes never connected over a narrow path](bug-no-connection-over-a-narrow-path.md)
- [`node remove` and `node add` could wait for ever](bug-node-remove-waited-for-ever.md)
- [A region with an old disk counted as heard](bug-old-disk-counted-as-heard.md)
- [An older folder brought back what was bought or won](bug-older-folder-brought-back-what-was-won.md)
- [One forbidden list ended the watches of all others](bug-one-forbidden-list-ended-every-watch.md)
- [An online outbox's removal was answered and did nothing](bug-outbox-edited-under-an-old-token.md)
- [An outbox did not send what a closed tab had left, and `flush` succeeded](bug-outbox-left-a-closed-tabs-edits.md)
- [An outbox never showed a cluster that was founded with another secret](bug-outbox-never-followed-a-new-secret.md)
- [Behind nginx, one oversize edit jammed an outbox](bug-oversize-edit-jammed-an-outbox.md)
- [After `accept-loss`, an overwritten withdrawal could cancel an answered claim](bug-overwritten-withdrawal-cancelled-a-claim.md)
- [An authority after a byte order mark was skipped](bug-pem-block-was-skipped.md)
- [`trellis receipts --cursor` moved past output that nobody had read](bug-piped-feed-skipped-receipts.md)
- [A loss of power during the log's renewal passed for damage](bug-power-loss-in-a-renewal-passed-for-damage.md)
- [A prepared edit did not come after a call that was under way](bug-prepared-edit-missed-a-call-under-way.md)
- [Python's calls hung once the main thread had returned](bug-python-hung-after-main.md)
- [Python's `queue` waited behind name lookups](bug-python-queue-waited-for-lookups.md)
- [Python alone got `too_large` for 400 KB of Cyrillic](bug-python-refused-cyrillic-notes.md)
- [Queued adds went to a large rehearsal, and never to their own cluster](bug-queued-adds-were-spent-on-a-rehearsal.md)
- [A refilling node acknowledged removals that took nothing](bug-refilling-node-took-a-blind-removal.md)
- [Refused checkouts used up a household's growth for the day](bug-refused-checkouts-used-up-the-day.md)
- [A removed machine could not come back in another region](bug-removed-machine-could-not-change-its-region.md)
- [A removed node set edits aside, and nothing reported it](bug-removed-node-set-edits-aside-unreported.md)
- [A repeat counted beside an import](bug-repeat-counted-beside-an-import.md)
- [A repeat counted twice after a very long cut](bug-repeat-counted-twice-after-a-long-cut.md)
- [The repeat of an edit that had no id moved it back](bug-repeat-moved-an-edit-that-had-no-id.md)
- [A repeat named too few regions in `unheard`](bug-repeat-named-too-few-unheard.md)
- [A resent remove took its own session's later add](bug-resent-remove-took-a-later-add.md)
- [A session stayed stranded after it had resent its edits](bug-resent-session-stayed-stranded.md)
- [A restore let given-up operations run again](bug-restore-ran-given-up-operations-again.md)
- [A Rust client never asked its given addresses again](bug-rust-client-never-asked-its-addresses-again.md)
- [A sealed edit lost an id from its `after`](bug-sealed-edit-lost-its-after.md)
- [A second import gave back a take](bug-second-import-gave-back-a-take.md)
- [With a shared store, a queued `remove` missed what its view showed](bug-shared-outbox-missed-what-it-showed.md)
- [With a shared store, a queued `remove` took an add that its view never showed](bug-shared-outbox-took-an-unseen-add.md)
- [With a shared store, a view went back to before a checkout](bug-shared-outbox-view-went-back.md)
- [`trellis show` exited with 0 though it had written nothing](bug-show-succeeded-unwritten.md)
- [Six outboxes blocked all of a page's calls](bug-six-outboxes-blocked-a-page.md)
- [Two slow clocks of five ended timed claims at once](bug-slow-clocks-ended-a-claim.md)
- [Over a slow link, a long answer never arrived](bug-slow-link-never-got-a-long-answer.md)
- [A slow reader of a watch fell ever further behind](bug-slow-reader-got-every-old-state.md)
- [A provider's sound tokens were refused](bug-sound-tokens-were-refused.md)
- [`SqliteStore` followed the working folder](bug-sqlite-store-moved-with-the-folder.md)
- [The summed parts of a numbered batch counted again](bug-summed-batch-counted-again.md)
- [The 1,001st prepared edit dropped the first from the order](bug-thousandth-edit-unordered-the-first.md)
- [`token_too_old` for a token that lacked one edit](bug-token-too-old-after-one-edit.md)
- [`too_large` where there was room](bug-too-large-too-early.md)
- [Unread watches stalled a Rust client's calls](bug-unread-watches-stalled-rust-calls.md)
- [A waiting `remove` took an add that was prepared after it](bug-waiting-remove-took-a-later-add.md)
- [An id from far ahead ran if it came during an election](bug-candidate-took-an-id-from-ahead.md)
- [A checkout carried the wrong decrease](bug-checkout-carried-the-wrong-decrease.md)
- [A dead address kept an outbox from sending what a node lacked](bug-dead-address-hid-behind.md)
- [Edits that were queued during a rehearsal went only there](bug-edits-queued-at-a-rehearsal-were-lost.md)
- [An erased add returned after an import](bug-erased-add-returns-after-an-import.md)
- [Erased text came back to the disks after a long cut](bug-erased-text-returned-after-a-long-cut.md)
- [With a slow clock, a cut-off page said "You have it" for too long](bug-example-slow-clock.md)
- [An expired token was not renewed while the provider was away](bug-expired-token-was-not-renewed.md)
- [With many nodes in a region, the feed always said that there was more](bug-feed-of-many-nodes-never-ended.md)
- [A claim ran without an edit of its session that had turned up elsewhere](bug-found-edit-passed-for-retired.md)
- [An idle second tab kept a session stranded](bug-idle-tab-kept-a-session-stranded.md)
- [An import counted an edit again whose id both sides had collected](bug-import-counts-a-collected-repeat.md)
- [An import guessed what a claim had won, and deleted an item that it did not import](bug-import-guesses-what-a-claim-won.md)
- [An import left claims and receipts that the folder had ended or erased](bug-import-leaves-ended-claims.md)
- [An import never met its list in a full cache](bug-import-never-met-its-list.md)
- [An imported take or checkout ran again under its id](bug-imported-step-runs-again.md)
- [An imported sum added two concurrent sets](bug-imported-sum-added-two-sets.md)
- [Two nodes kept to a way round that lost most frames](bug-kept-to-a-lossy-way-round.md)
- [A replica that lagged its session refused a claim that it could have ordered](bug-lagging-replica-refused-a-claim.md)
- [An attempt just before the deadline turned a refusal into Unknown](bug-last-attempt-turned-a-refusal-into-doubt.md)
- [A list that came during a rescue stranded the session again](bug-list-during-a-rescue-stranded-again.md)
- [Past `remember_mib`, a removed add was bought through its other copy](bug-long-cut-ended-every-doubt.md)
- [Long edits took a node to 2.6 times its memory](bug-long-edits-passed-the-budget.md)
- [In Rust a long request never got over a slow link](bug-long-rust-request-had-six-seconds.md)
- [An older folder brought back what a folder in doubt had bought](bug-older-folder-undoes-a-doubt.md)
- [An older store passed for whole beneath an emptied log](bug-older-store-beneath-an-emptied-log.md)
- [A prepared `remove` took adds that only the session's outbox had got](bug-outbox-saw-for-its-session.md)
- [An outbox waited for an edit whose body it had dropped](bug-outbox-waited-for-a-dropped-edit.md)
- [A removal that was queued twice took a note that no view had shown](bug-queued-removal-hid-an-unseen-note.md)
- [A repeated offer gave a first answer a later list](bug-repeated-offer-gave-a-later-list.md)
- [A `remove` that was replayed after a read took later adds](bug-replay-after-a-read-took-later-adds.md)
- [A rescue let a `remove` take another tab's add](bug-rescue-named-an-unseen-queued-add.md)
- [After a rescue, a checkout bought what the session's own decrease had taken](bug-rescue-reordered-a-decrease.md)
- [A rescue lost the order of edits that another tab had sent](bug-rescue-unordered-what-another-tab-sent.md)
- [The resend of a retried edit got `unknown` until the heal](bug-resend-of-a-retry-stayed-unknown.md)
- [A resend meant whatever its token had seen](bug-resend-was-bound-to-its-token.md)
- [A stranded session's resends got `token_too_old`](bug-resend-was-too-old.md)
- [A `remove` left what the answer to a retried claim had shown](bug-retried-claim-showed-the-unseen.md)
- [A second queued edit took what the first had spared](bug-second-queued-edit-took-the-spared.md)
- [A stranded session of over 256 edits was never rescued](bug-session-of-300-edits-stayed-stranded.md)
- [A claim of one item widened a remove of another](bug-short-hash-widened-a-remove.md)
- [A new client took a lone rehearsal if its own cluster was slow for a second](bug-slow-cluster-lost-the-vote.md)
- [After `forget`, a session did not see its outbox's view](bug-view-after-forget-was-not-seen.md)
- [A port that had just been found free was in use](bug-probed-port-stayed-in-use.md)
- [An answer dropped what a `saw.` token had seen](bug-answer-dropped-what-a-token-had-seen.md)
- [A removal after many brief claims took nothing](bug-blur-overlooked-retired-edits.md)
- [The calls that a prepared text carried lost their order](bug-carried-calls-lost-their-order.md)
- [A carried decrease took nothing from its add's second copy](bug-carried-decrease-missed-a-second-copy.md)
- [A checkout that had only the repeat of a decrease lost a later add](bug-checkout-carried-only-the-repeat.md)
- [After `accept-loss`, a claim that had lost was named as the holder](bug-claim-in-doubt-was-named-holder.md)
- [Decreases kept the spans of adds that were summed](bug-decreases-kept-summed-spans.md)
- [A removed add was bought after an erase](bug-erase-ended-a-doubt.md)
- [An erase swallowed a decrease whose add it lacked](bug-erase-swallows-a-decrease.md)
- [Erased text stayed in damaged files](bug-erased-text-stayed-in-damaged-files.md)
- [A fast device's lost claim ran again](bug-fast-devices-lost-claim-ran-again.md)
- [Fresh ids got `id_expired` after an accepted loss](bug-fresh-id-expired-after-a-loss.md)
- [TypeScript named an edit with half a character](bug-half-a-character.md)
- [An import chose the wrong edits as those that a claim had won](bug-import-misjudged-what-was-won.md)
- [An import gave back what the restored cluster had taken](bug-import-overlooked-a-take.md)
- [An import took a repeated take for the one in the folder](bug-import-took-a-repeat-for-the-step.md)
- [An import trusted three coincidences](bug-import-trusted-three-coincidences.md)
- [An import expired fresh ids after the old cluster's clocks had been ahead](bug-import-went-by-a-stamp-from-ahead.md)
- [An imported erase left its text on the disk without a word](bug-imported-erase-left-its-text.md)
- [One lost page kept a leader from ordering a list](bug-lost-page-stalled-a-leader.md)
- [The merge of a backlog got other regions' claims shed](bug-merge-got-claims-shed.md)
- [A list that rot took with its name read as empty](bug-nameless-list-read-as-empty.md)
- [An old disk refused edits behind a cut after a change of its peer port](bug-old-disk-refused-edits-after-a-new-port.md)
- [An old row brought a retired edit back](bug-old-row-brought-back-a-retired-edit.md)
- [A cluster's own claim hid a logged checkout from an import](bug-own-steps-hid-a-logged-checkout.md)
- [Python took an enum member for another item](bug-python-enum-item.md)
- [A receipt was glued to half a line](bug-receipt-glued-to-a-torn-line.md)
- [The token of a repeated claim saw more than its answer showed](bug-repeat-saw-more-than-it-showed.md)
- [A repeat that left out a quantity was refused](bug-repeat-without-a-quantity.md)
- [A rescue changed what an edit took](bug-rescue-changed-what-an-edit-took.md)
- [A rescue that sent nothing forgot what the session had read](bug-rescue-without-a-copy.md)
- [A resent removal took another's add that fitted a full filter](bug-resend-trusted-a-full-filter.md)
- [A retried remove missed what a settled claim had shown](bug-retried-remove-after-a-settled-claim.md)
- [An edit from a returning disk counted twice, or miscounted a sum](bug-returning-disk-miscounted.md)
- [The sender of a text saw all that its preparer had seen](bug-sender-saw-what-the-preparer-had.md)
- [One edit's answer saw all of its origin's retired edits](bug-span-covered-retired-edits.md)
- [The rows that an import makes passed for clients' edits](bug-stand-ins-passed-for-edits.md)
- [A list that outlived a total loss did not reach an empty disk](bug-surviving-list-reached-no-empty-disk.md)
- [A sound founder refused an operator's word](bug-unfilled-founder-refused-a-word.md)
- [A list's head that could not be decoded stopped the node](bug-unreadable-head-stopped-a-scan.md)
- [A view hid what a queued removal spared](bug-view-hid-what-a-removal-spared.md)
- [An outcome was given up though its entry was whole](bug-whole-entrys-outcome-was-given-up.md)
- [A young resend got `id_expired` under a fast clock](bug-young-resend-expired.md)
- [A late decrease put an item in dispute with no fault](bug-late-decrease-disputed-a-sum.md)
- [The sender of another's text saw too much, or a decrease alone](bug-anothers-text-and-what-its-sender-sees.md)
- [A checkout took a node past its memory](bug-carried-rows-grew-with-the-square.md)
- [A claim was invalid just after the device's clock was put right](bug-claim-was-invalid-once-the-clock-was-right.md)
- [A copy that had set edits aside passed for having handed over](bug-copy-set-edits-aside-and-seemed-done.md)
- [A counter counted an addition twice](bug-counter-counted-a-late-copy.md)
- [A cursor from an acceptance that was undone skipped receipts](bug-cursor-from-an-undone-loss.md)
- [A report from an ended run filled a gap in the log](bug-dead-runs-report-filled-a-gap.md)
- [One read stalled a node for 12 seconds](bug-doubt-took-quadratic-time.md)
- [Each add of a backlog had all waiting decreases judged again](bug-each-add-woke-every-decrease.md)
- [A refilling node acknowledged a `set` under a stale token](bug-empty-disk-took-a-stale-set.md)
- [After a rescue that failed, the session could read nowhere](bug-failed-rescue-stopped-reads.md)
- [`trellis receipts --follow` gave up if it started in an outage](bug-follow-ended-in-an-outage.md)
- [`forget` took a shared view back before an erase](bug-forget-took-a-view-back.md)
- [After a loss of most disks, given-up operations ran again](bug-given-up-operation-ran-again.md)
- [A heal settled every pile of edits at once, and got edits shed](bug-heal-settled-every-pile-at-once.md)
- [A claim got `no_majority` just after a move](bug-heir-denied-its-majority.md)
- [An import miscounted items that one side had summed](bug-import-misjudged-sums.md)
- [A remove that was repeated under joined tokens took a later add](bug-join-widened-a-repeated-remove.md)
- [Late copies of erased decreases stalled the nodes](bug-late-copies-rebuilt-an-erased-pile.md)
- [A late copy kept erased text on every disk](bug-late-copy-kept-erased-text.md)
- [Late heartbeats passed for a lost majority](bug-late-heartbeats-passed-for-no-majority.md)
- [A leaving node counted damaged peers as copies](bug-leaving-node-counted-damaged-peers.md)
- [The repeat of a named remove was acknowledged and took nothing](bug-named-remove-was-sealed-blind.md)
- [A writer's repeat expired in minutes if a node had made its id](bug-nodes-id-lost-its-writer.md)
- [An earlier decrease took an add at a refilling node](bug-old-decrease-took-an-add-at-an-empty-disk.md)
- [An outbox swallowed `session_lost`](bug-outbox-swallowed-session-lost.md)
- [A poll of the feed renewed its credential only once](bug-poll-renewed-only-once.md)
- [Prepared texts were too long, unreadable for older libraries, or counted though refused](bug-prepared-texts-at-their-bounds.md)
- [A queued edit missed its own session's add](bug-queued-edit-missed-its-sessions-add.md)
- [A session's remove missed an add that was pending in its outbox](bug-remove-missed-a-pending-add.md)
- [A remove skipped its session's set that was in doubt](bug-remove-skipped-a-set-in-doubt.md)
- [A repeated `brief` claim guessed what it had seen by the quantity](bug-repeat-guessed-by-the-quantity.md)
- [A replayed remove took what a brief claim had told, and the guard refused too much](bug-replay-after-a-brief-claim.md)
- [A rescue mistook whose edits the session had read](bug-rescue-mistook-whose-edits-it-had-read.md)
- [A retry at a lagging node was answered as a first copy](bug-retry-was-answered-as-a-first-copy.md)
- [Rust's feed waited at a paused node, past its deadline](bug-rust-feed-waited-at-a-paused-node.md)
- [Rust's `Watches` ended while no credential could be fetched](bug-rust-watches-ended-without-a-login.md)
- [A seat that passed twice counted as an empty disk](bug-seat-that-passed-twice-counted-as-empty.md)
- [A small leap of the uptime ended timed claims early](bug-small-leap-ended-claims-early.md)
- [On a list whose stamps were ahead, a fresh id expired after a loss](bug-stamps-ahead-closed-gaps-between-ids.md)
- [TypeScript rounded a counter beyond 2^53](bug-typescript-rounded-a-counter.md)
- [A base that could not be decoded stopped every start](bug-undecodable-base-stopped-every-start.md)
- [The console and the example showed an item with an unknown holder as free](bug-unknown-holder-shown-as-free.md)
- [After an upgrade, an edit that never counted disputed its item](bug-upgrade-disputed-a-new-id.md)
- [`vouch` exited with 0 though no node had answered](bug-vouch-succeeded-unheard.md)
- [A leader that loses most of its frames is not replaced](bug-leader-that-loses-most-frames-stays.md)
- [Several tabs, or six watches of one list, blocked a browser's calls](bug-tabs-used-up-the-connections.md)
- [An outcome that could not be decoded stopped the node](bug-unreadable-outcome-stopped-the-node.md)
- [A doubt behind a gap never ended](bug-doubt-behind-a-gap-never-ended.md)
- [A prepared edit waited for a call that had died with its process](bug-prepared-edit-waited-for-a-dead-call.md)
- [A snapshot carried a vote into a later term](bug-snapshot-carried-a-vote-forward.md)
- [A leader that had been suspended shortened a timed claim](bug-suspended-leader-shortened-a-claim.md)
- [A call that timed out behind the outbox left no trace in its session](bug-waiting-call-left-no-trace.md)
