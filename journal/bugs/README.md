# Bugs

One file for each bug that has been found since `861fd06`: how it showed, its cause, the fix, its test and its cost. Where
[a decision](../README.md) says otherwise, these are the later word. [The README](../../README.md#known-issues) and [the known issues](../../docs/known-issues.md) have what is still open, in a user's words.

## Open, wholly or in part

Each says what is left, and whether a fix for that has been tried.

- [After an accepted loss, a lost operation ran again from a stale log](lost-operation-ran-again-from-a-stale-log.md)
- [Restarts kept erased text in the log](restarts-kept-erased-text-in-the-log.md)
- [A leader behind a relay took and ended no timed claims](relayed-leader-had-no-clocks.md)
- [A catch-up stood still on a disk that was a third empty](catch-up-stood-still-for-the-log.md)
- [An overloaded node stayed behind after one pause](overloaded-node-stayed-behind.md)
- [A refill made its source shed its own clients](refill-made-its-source-shed.md)
- [A door that was busy with tokens shed nothing](busy-door-shed-nothing.md)
- [A session that has read its own unanswered copy stays stranded](own-unanswered-copy-strands-a-session.md)
- [One session's failover closed a list at the majority](failover-closed-a-list.md)
- [A counter was disputed by any repeat of an id that a node had made, and then counted it twice](counter-forgot-the-ids-of-nodes.md)
- [A put from a fast clock hides later ones](fast-clock-hides-later-puts.md)
- [One household's longest batches got a neighbour's edit refused](long-batches-filled-the-logs-queue.md)
- [The checker did not know that a lagging replica refuses a blurred token](blurred-token-at-a-lagging-replica.md)
- [An old node ignores `expect` and `exact` over plain gRPC](old-node-ignores-expect.md)
- [Wrong answers after holes in logs and an accepted loss](five-seeds-with-holes.md)
- [While a region was away, busy lists outgrew a node's memory and shut out every other list](busy-lists-fill-memory.md)
- [Timed claims take memory outside every budget](deadlines-outgrow-memory.md)
- [Lost edits were reported where none was lost](false-alarm-of-lost-edits.md)
- [A hole in one list stops a bare majority's whole shard](hole-stops-a-bare-majority.md)
- [One edit or claim can count a much-edited item anew](one-edit-recounts-its-item.md)
- [Tentative entries beside lost ones](tentative-entries-beside-lost-ones.md)
- [A node that left took its knowledge of a loss with it](leaving-node-erased-its-loss.md)
- [A sound founder or heir counted as harmed, and a minority's faults stopped a shard](sound-newcomers-counted-as-harmed.md)
- [Queues of changes were bounded by a count, and a change can be a megabyte](queues-counted-long-changes-as-one.md)
- [HTTP/2's reset streams were in no account, and small frames could hide behind a long one](reset-streams-were-in-no-account.md)
- [Unread pipelines stopped other households on a gateway's connection](unread-pipelines-stopped-a-gateway.md)
- [A catch-up yielded to a slow machine for as long as the load lasted](catch-up-yielded-for-ever.md)
- [A replica that restarts behind a cut refuses old ids](restarted-replica-refuses-old-ids.md)
- [A few hundred unread puts took a list's memory](unread-puts-filled-a-list.md)
- [A writer's edit expired within minutes on a busy list](writers-edit-expired-on-a-busy-list.md)
- [After an accepted loss, a list's new steps destroyed its whole receipts, and its erase missed them](given-up-receipts.md)
- [The repeat of a decrease that had no id took too little](jumps-overtook-a-repeat.md)
- [A step over a large backlog held up other lists](checkout-of-a-backlog-held-up-others.md)
- [A sudden cap passed for a cut](sudden-cap-passed-for-a-cut.md)
- [Collection filled narrow links, and starved other lists' claims](collection-filled-narrow-links.md)
- [The last release's libraries jammed on format 5's tokens](older-libraries-jammed-on-longer-tokens.md)
- [A rescue that ended after `forget` left an empty token](rescue-after-forget-left-an-empty-token.md)
- [An outbox dropped items that were added offline](outbox-dropped-offline-items.md)
- [A view lacked its session's add under a queued decrease](view-lacked-its-sessions-add.md)
- [A removal at a refilling node put its item's later edits in doubt](removal-at-a-refilling-node-doubted-later-edits.md)
- [A leader whose links were nearly blocked was not replaced](nearly-blocked-leader-stays.md)
- [A leader that could not fetch edits was not replaced](leader-without-its-bulk-lane-stays.md)
- [A session was called lost, since a note of loss spanned its retired edits](note-of-loss-spanned-retired-edits.md)
- [Imported ids from fast devices barred new ones](imported-ids-from-ahead-barred-new-ones.md)
- [A flapping relay outranked a link that had recovered](flapping-relay-outranked-a-sound-link.md)

## What is left is a limit

[The faults page](../../docs/faults.md) or [the clients' guide](../../clients/README.md#edits-that-are-sent-again) has each in a user's words.

- [A second machine on a node's folder made an edit count twice](unknown-copy-repeats-an-edit.md)
- [Four healthy regions never ordered](bar-outlived-its-leader.md)
- [`sync: all` missed the edits of a second copy of a node](copied-folder-took-unseen-edits.md)
- [Edits from a restored or returning disk were undone, or swallowed later adds](edits-from-a-returning-disk.md)
- [A region with an empty or old disk counted as heard, though its edit was only at an unheard peer](emptied-region-counted-as-heard.md)
- [Another cluster's folder acknowledged edits behind a cut](foreign-folder-took-edits.md)
- [A held claim that was in a hole on every disk got a second winner](held-claim-in-every-hole.md)
- [No claim worked after wrong clocks were put right](no-claims-after-wrong-clocks.md)
- [An old disk showed what a set had replaced](old-disk-shows-what-a-set-replaced.md)
- [A removed add was bought through its twin](removed-add-bought-through-its-twin.md)
- [Removed and retired edits came back when a loss was accepted](retired-edits-return-after-a-loss.md)
- [A session was called lost while its edit was reaching a peer](session-lost-while-its-edit-waits.md)
- [A replayed claim let the `remove` after it take a later add](replay-widened-a-remove.md)
- [An old disk behind a cut served seats that it had given up](old-disk-served-seats-it-had-left.md)
- [Two harmed disks can stop a shard that has lost nothing](two-harmed-disks-stop-a-shard.md)

## Not tried yet

- Timeouts of ordinary claims for 40 s after a hot list's leader came back from isolation. They were seen once, and [two tries](hot-lists-on-starved-nodes.md) did not reproduce them.
- One `behind` where `session_lost` was due, which [the audit](../audits.md#where-it-stood) saw once.
- [The leads](../leads.md).
- [The seeds that have failed and are not yet stories](../long-checks.md).
- The limits that the guarantees and the older files here admit, but that no test shows yet.

## Fixed

Many were bugs of [the designs that are gone](../README.md#designs-that-are-gone), and name code and tests that went with those.

- [A full disk left two other nodes rejoining](full-disk-left-two-nodes-rejoining.md)
- [Erased text stayed in a shard with 1,024 untidy lists](late-copy-found-no-room-among-untidy-lists.md)
- [A restore kept the erased text of late copies](restore-kept-a-late-copys-text.md)
- [An absence kept the text of an erased put that an old disk had taken again](absence-kept-a-late-copys-text.md)
- [A rescue took some of its session's own copies for others' edits](runs-that-a-rescue-did-not-name.md)
- [A session's first `remove` stayed unknown if its node died](first-remove-stayed-unknown.md)
- [A dead node hid the others' refusal, and a misspelled option was ignored](dead-node-hid-a-refusal.md)
- [Three ways for a client never to ask for a new credential](credential-was-never-renewed.md)
- [Behind a gateway, Rust never showed more than 99 watched lists](watches-queued-behind-a-gateway.md)
- [A hung login held calls past their deadline](hung-login-outlasted-a-deadline.md)
- [On a slow link, one session's edits kept other watched lists from showing](edits-starved-a-shared-watch.md)
- [A session that never stopped editing was never rescued for good](steady-edits-outran-every-rescue.md)
- [A session's second rescue failed for what its first had sent or skipped](second-rescue-lacked-what-the-first-had-left.md)
- [A Rust client whose credential was withdrawn was told `no_replica`](withdrawn-client-was-told-no-replica.md)
- [Sending a text unordered the calls before it, and in Rust let a Refused call count](text-unordered-the-calls-before-it.md)
- [A call that failed at a join left the order, and its repeat took later adds](call-that-failed-at-a-join-left-no-trace.md)
- [A claim made a session forget an edit that had no answer](claim-made-a-session-forget-an-edit.md)
- [A removal that waited for an earlier call took adds that came after its own call](waiting-removal-took-later-adds.md)
- [A read or an add beside a rescue left the session unable to read](calls-beside-a-rescue-stranded-the-session.md)
- [Marks of blocked ways outlived the process that had reported them](marks-outlived-their-reporter.md)
- [A sound link was marked for another way's losses](new-way-was-marked-for-an-old-ones-losses.md)
- [An idle list got Raft entries for ever](sum-and-unnamed-edit-waited-for-each-other.md)
- [`sync: all` was refused with no fault, on a hot list](outdated-run-was-not-asked-again.md)
- [After an accepted loss, new entries took indexes that replicas had passed](log-began-again-below-a-copy.md)
- [After an accepted loss, a copy that was ahead of every log forked the shard](copy-ahead-of-every-log-forked.md)
- [`load` exited with 0 though a rival held an item of the file](load-overlooked-a-rival-beside-an-ended-claim.md)
- [A claim took a replaced node's word for its region](claim-heard-a-replaced-node.md)
- [A session was called lost though an unknown heir had its edit](session-lost-by-an-outdated-map.md)
- [A resent add was summed before the removal that had seen it was resent](resent-add-was-summed-first.md)
- [A repeat at a replica that was left out took the edit that had replaced it](repeat-at-an-absent-replica-was-not-void.md)
- [The repeat of a put brought back the text that it had hidden](repeat-of-a-put-changed-the-field.md)
- [Hidden puts filled a list that showed 4 KiB](hidden-puts-filled-a-list.md)
- [Writers beyond 131,072 were forgotten, and their repeats counted twice](writers-beyond-the-bound-were-forgotten.md)
- [A new edit passed for a forgotten one, and disputed its item](new-edit-passed-for-a-forgotten-one.md)
- [A batch awaited each id for every one of its items](batch-awaited-each-id-for-every-item.md)
- [A writer's edit expired within minutes if a node had made its id](id-made-for-a-writer-expired.md)
- [A void remove leaves the fields that it had seen](void-remove-leaves-fields.md)
- [A second checkout during a heal loses a part of a decrease](partly-displaced-decrease-was-spent.md)
- [The repeat of a call that timed out behind the outbox missed the queued edit](waiting-call-missed-the-queued-edit.md)
- [Two imports missed a repeat that both folders had collected](two-imports-missed-a-repeat.md)
- [A token did not read back as it was read](token-read-back-without-its-filter.md)
- [A reset that met an import took the same amount twice](step-raced-an-import.md)
- [Claims waited for a snapshot from a peer that lost its frames](snapshot-waited-for-a-lossy-source.md)
- [A text that was prepared again carried every answered edit](second-text-carried-answered-edits.md)
- [The rescue of a queued edit closed its list at the majority](rescued-queued-edit-named-nothing.md)
- [A rescue skipped adds that its copies named](rescue-skipped-an-add-that-it-named.md)
- [A remove missed what its caller's repeat of a claim had shown](remove-after-a-repeated-claim.md)
- [Prepared adds crowded out the first copy of a remove](prepared-adds-crowded-out-a-first-copy.md)
- [A session's own repeats kept it stranded](own-repeats-kept-a-session-stranded.md)
- [One peer's word filled a gap in the log](one-peers-word-filled-a-gap.md)
- [An offer waited for a candidate that had lost](offer-waited-for-a-beaten-candidate.md)
- [`sync: all` waited out a timeout for each peer](all-peers-waited-in-turn.md)
- [After a store was emptied, a remove took another tab's add](numbers-collided-after-an-emptied-store.md)
- [A list's next retirement hid a lost one](next-retirement-hid-a-lost-one.md)
- [The token of `stale_token` was itself called too old](fresh-token-blurred-its-own-item.md)
- [A token from before an accepted loss took later adds, or waited for ever](token-from-a-lost-history.md)
- [A token of format 4 needed an edit that its session never read](old-token-needed-an-unread-edit.md)
- [At an old disk, a repeated add shows beside the `set` that had seen it](repeat-at-an-old-disk-escapes-a-set.md)
- [The repeat of a claim whose turn was given up ran again](lost-claim-ran-again.md)
- [A longer route closed the window](longer-route-closed-the-window.md)
- [A pause passed for a full link](pause-passed-for-a-full-link.md)
- [`edits_behind` missed the edits that waited in a queue](edits-behind-missed-a-queue.md)
- [Handshakes took P-384](handshakes-took-p384.md)
- [Small frames ended a gRPC client's connection](small-frames-ended-a-connection.md)
- [Full links left claims in doubt](full-links-left-claims-in-doubt.md)
- [A `set` under an erase's token left another copy of an erased add](erases-token-named-no-erased-edit.md)
- [An erased add returned from a disk that was declared destroyed](erased-add-returned-from-a-destroyed-disk.md)
- [An edit under a token from before an import took nothing](edit-missed-an-imported-sum.md)
- [A long message crawled, since dropped pages never narrowed its window](dropped-pages-widened-the-window.md)
- [A token that was sent in parts forgot an add from before the upgrade](divided-token-forgot-an-older-add.md)
- [A carried decrease took nothing once over 16 others had displaced it](displaced-decrease-took-nothing.md)
- [A decrease took its session's later add, if only one was queued](decrease-took-an-add-across-the-outbox.md)
- [A command in doubt hid its id](command-in-doubt-hid-its-id.md)
- [The repeat of a carried decrease got `id_reused`](carried-decreases-repeat-was-called-reused.md)
- [Sound disks passed for old ones after a power cut](answer-was-outrun-by-its-own-life.md)
- [Hot lists made other lists' claims time out](hot-lists-on-starved-nodes.md)
- [Flooded streams kept a starved node from answering the others](flooded-streams-kept-the-thread.md)
- [One bad sector in the log stopped a node at every start](bad-sector-failed-every-write.md)
- [A copy of an edit waited in a paused node, and counted again](first-copy-in-a-paused-node.md)
- [The first copy of a decrease came last, and took a later add](late-first-copy-of-a-decrease.md)
- [A writer that counted from 1 again beside new ids lost an add](numbers-outlived-their-ids.md)
- [A second copy of an add can move a quantity near zero](repeated-add-forgives-a-decrease.md)
- [A fresh token from an old disk was called too old](fresh-token-of-an-old-disk.md)
- [One id that was no UUID broke a Python client for good](bad-id-broke-a-python-client.md)
- [Rust repeated a `remove` with the session's present token](handover-lost-its-empty-token.md)
- [A settled edit let the `remove` after it take a later add](settled-edit-widened-a-remove.md)
- [The token of an edit that was not sent widened its repeat](token-of-an-unsent-edit.md)
- [The operator's commands believed whoever answered at a node's address](commands-believed-whoever-had-the-address.md)
- [A kill just after `accept-loss` hid the edits that had followed it](edit-on-an-unstored-lineage.md)
- [One slow clock got right ids refused while only a bare majority's clocks were known](bare-majority-believed-a-slow-clock.md)
- [An edit was refused as late in the instant in which the voted time jumped](jump-of-the-voted-time-refused-an-edit.md)
- [A shard waited for a snapshot that its source could not finish](source-withheld-a-snapshot.md)
- [Two replicas began one lineage from different states](two-replicas-began-one-lineage.md)
- [`trellis node remove` said that an awaited disk held nothing](remove-called-an-awaited-disk-empty.md)
- [A crash just after `accept-loss` lost the claims that had followed it](lineage-began-again-at-another-turn.md)
- [Rust took a counter's edit for a list's](list-and-counter-shared-terms.md)
- [A slow handshake shortened Python's wait for a decrease](slow-handshake-shortened-a-wait.md)
- [The console told a winner that she had lost](console-resent-a-claim.md)
- [An answered `remove`, made again under its id, took a later add](answered-remove-made-again.md)
- [Damage to the log's last write passed for a torn write](last-write-damaged.md)
- [A session was called lost while its edit waited inside a claim](session-lost-while-its-edit-was-in-a-claim.md)
- [The simulator missed a turn, and blamed a sound token](simulator-missed-a-turn.md)
- [A repeated removal was acknowledged by a replica that did not store it](repeated-removal-was-not-stored.md)
- [An accepted loss gave up claims that the logs still had](accepted-loss-gave-up-logged-claims.md)
- [Accepting a loss voided disks whose shards had lost nothing](a-loss-voided-sound-disks.md)
- [A backup passed for whole over a known loss](backup-hides-a-known-loss.md)
- [A backup passed for whole though a majority had lost its disks](backup-hides-a-lost-majority.md)
- [A backup through a replaced machine passed for whole](backup-through-a-replaced-machine.md)
- [A backup passed for whole though it had read a shard that was being refilled](backup-read-a-shard-that-came-back.md)
- [A restore changed which regions a claim had not heard](restore-changed-who-was-unheard.md)
- [In a browser, a claim that had won was called refused](browser-resent-a-refused-claim.md)
- [Two libraries sent a credential without TLS](credential-sent-in-clear.md)
- [A `set` left an add that its own session had settled](set-missed-a-settled-add.md)
- [A starting node let requests hang until it had recovered](starting-node-let-requests-hang.md)
- [A majority of emptied disks passed for a restore](lost-majority-passed-for-a-restore.md)
- [A restart made a node forget an edit that its log had lost](gap-in-a-log-was-forgotten.md)
- [A backup waited for undecided claims in every shard, at every replica](backup-waited-in-every-shard.md)
- [A checkout after many repeated removes held its thread for minutes](checkout-after-repeated-removes.md)
- [A claim ran again after a repair and a crash](claim-ran-again-after-a-repair.md)
- [Waiting claims each copied a list that had grown meanwhile](claims-copy-a-growing-list.md)
- [Collecting one busy list failed the claims of other lists](collection-held-up-other-lists.md)
- [A folder gave up its votes for an empty twin that it could not see](copy-retired-beside-an-empty-twin.md)
- [Every user of the machine could read a node's data](data-folder-readable-by-all.md)
- [Dead machines could not be given up](dead-machines-could-not-be-given-up.md)
- [Edits that took milliseconds were priced at 80 µs](dear-edits-at-a-flat-price.md)
- [A session's decrease was undone by a second copy of its own set](decrease-died-with-a-second-copy-of-a-set.md)
- [A graceful stop left calls in doubt](graceful-stop-left-doubts.md)
- [Edits were lost among hundreds of repeated ones](decrease-lost-among-repeats.md)
- [`node remove --destroyed` gave up another machine's disk](destroyed-named-the-wrong-disk.md)
- [A dead node passed for one that leaves](dead-node-passed-for-leaving.md)
- [An edit on top of turns that were given up stalled its replica](edit-on-given-up-turns.md)
- [Emptied founders entered the cluster that a restore was to replace](emptied-founders-entered-the-old-cluster.md)
- [An emptied heir inherited again, and hid the loss of a majority](emptied-heir-inherited-again.md)
- [Expired outcomes were reported as lost](expired-outcomes-pass-for-lost.md)
- [A start trusted what a failed sync had left in memory](failed-sync-is-forgotten.md)
- [A device whose clock is fast resent an edit after nodes had forgotten it](fast-device-resends-too-long.md)
- [Nodes that a restore forgot never looked around](forgotten-nodes-never-looked.md)
- [A lost list that turned up was still reported as lost](found-list-stays-lost.md)
- [A full node never erased the shards that had left it](full-node-never-let-go.md)
- [A node on an empty folder exited if its disk filled while it waited](new-node-exited-on-a-full-disk.md)
- [A full node handed over on a map that it could not save](handed-over-on-an-unsaved-map.md)
- [A heal filled a disk that had room for all it fetched](heal-filled-the-disk.md)
- [A loss that was accepted over HTTP voided no folder](loss-accepted-over-http.md)
- [A session whose claim was given up got `behind` for good](token-of-a-given-up-claim.md)
- [Merging a backlog held up other lists, and got the busy lists' own edits refused](heal-held-up-other-lists.md)
- [A new tenant forgot the lives that the last one knew](heir-forgot-lives.md)
- [A shard waited for an operator after its logs rotted soon after a move](heir-of-a-rotten-log-counts-as-empty.md)
- [An heir's snapshot passed for sound beside a hole](heirs-snapshot-passed-for-sound.md)
- [A new leader skipped a claim that was held on a lost list](held-claim-on-a-lost-list.md)
- [A decrease outlived its add while a removal hid it](hidden-decrease-outlived-its-add.md)
- [Closing an idle connection lost the frame that was on its way](idle-connection-lost-a-frame.md)
- [Ids from ahead: edits were refused for them, and outcomes kept for a day](ids-from-ahead.md)
- [Large lists that were edited all the time could take any amount of memory](large-lists-in-use-have-no-bound.md)
- [A late repeat of a decrease swallowed its session's next add](late-repeat-swallowed-an-add.md)
- [A replica waited out an old round trip before it asked again to rejoin](rejoin-waited-out-an-old-round-trip.md)
- [A late scrub closed a hole that was not repaired](late-scrub-closes-a-hole.md)
- [Libraries sent removes that could take later adds, or nothing](library-remove-without-only-seen.md)
- [A data folder was still in use just after it was closed](lock-outlived-its-folder.md)
- [A client that was alone was shed for taking more than its share](lone-client-shed-as-unfair.md)
- [A batch of lookups loaded every receipt at once](lookups-load-every-receipt.md)
- [A loss was reported during a slow refill](loss-reported-during-a-slow-refill.md)
- [A loss was reported just after a start or a heal, though a whole copy was left](loss-reported-just-after-a-start.md)
- [Moved folders gave up their seats to empty machines](moved-folders-gave-up-their-seats.md)
- [A repair waited for ever for a node that had lost its seat](names-asked-of-a-node-that-had-left.md)
- [A new gap in a writer's numbers was given up with an old one](new-gap-given-up-with-an-old-one.md)
- [After a change of leader, a claim could carry thousands of edits](new-leader-left-a-churn-unagreed.md)
- [Rust's bare calls counted a numbered edit once for each resend](numbered-edit-gets-a-new-id.md)
- [Two old disks verified each other's reads](old-disks-verified-each-other.md)
- [Folders from before a loss kept starting again](old-folders-kept-starting-again.md)
- [Folders from before an accepted loss served on together](old-folders-returned-together.md)
- [A damaged new tenant and the node that it had replaced waited for each other](old-tenant-kept-silent.md)
- [A log from an earlier tenancy hid the loss of a majority](old-tenants-log-hid-a-loss.md)
- [One hole stopped a shard beside a founder or an heir that was behind](one-hole-and-a-newcomer.md)
- [A claim ran twice under one id](one-horizon-for-all-shards.md)
- [One shard in mid-move kept a whole node from being vouched for](one-new-seat-barred-a-vouch.md)
- [One word was taken for two disks](one-word-for-two-disks.md)
- [A large list went back further than its damage called for](patches-beneath-a-hole.md)
- [A node served its peers before its own clients](peers-before-clients.md)
- [A Python call outlived its deadline](python-outlives-its-deadline.md)
- [A restore on a removed machine closed a healthy node](rehearsal-closed-a-healthy-node.md)
- [A remove in a store's hole took nothing](remove-in-a-hole.md)
- [Removes behind a gap had no bound](removes-behind-a-gap.md)
- [A repair during another list's collection could give a second winner](repair-during-a-collection.md)
- [A `set` repeated in another process left its own session's add](repeat-elsewhere-misses-own-add.md)
- [One household's repeats made a shard give up on an absent replica](repeats-make-a-shard-forget.md)
- [A restart beside an empty disk passed for a founding](restart-passed-for-a-founding.md)
- [An answered checkout was lost, though three disks held it](restarted-peer-refuted-a-hold.md)
- [Restarts during a restore stopped its shards](restarts-stopped-a-restore.md)
- [A Rust watch that was cancelled often never showed a list](rust-watch-cancelled-often.md)
- [A Rust watch stayed on a dead connection](rust-watch-on-a-dead-connection.md)
- [Edits that had been salvaged out of order looked like a gap](salvaged-edits-out-of-order.md)
- [A full queue or a slow link defeated an exchange in the same way at every try](same-shards-lost-every-round.md)
- [A session was called lost while a held claim had its edit](session-lost-while-its-edit-is-held.md)
- [A session waited for ever for a node that had left](session-waited-for-a-node-that-had-left.md)
- [Signs that three disks had lost a claim were dropped on the way](signs-of-a-loss-were-dropped.md)
- [A graceful stop panicked while clients were connected](sigterm-panicked.md)
- [Small HTTP/2 frames pinned read buffers](small-frames-pin-buffers.md)
- [A loss that was accepted by a stale map left two clusters](stale-map-forked.md)
- [A replica kept the quantity that an earlier build had stored for a long item](stored-quantity-of-a-long-item.md)
- [Losses were forgotten when there were too many to name](too-many-losses-to-name.md)
- [Two empty disks and a hole in a third gave a second winner](two-empty-disks-and-a-hole.md)
- [Two new tenants of one shard waited for each other after a power cut](two-heirs-wait-for-each-other.md)
- [Two households could shut everybody out of a node](two-households-shut-out-all.md)
- [Two old disks forked every list](two-old-disks-forked-lists.md)
- [A leader that could not commit kept lists in memory](untidy-lists-pinned-by-a-jam.md)
- [A node that `accept-loss` failed to tell could erase the last copy](untold-folder-erased-its-copies.md)
- [An operator's word overruled what peers knew](vouch-overruled-the-peers.md)
- [A vouched life outlived its disk](vouched-life-outlived-its-disk.md)
- [A joiner that waited took connections and answered nothing](waiting-joiner-answered-nothing.md)
- [A waiting node closed connections without saying so](waiting-node-closed-connections.md)
- [A watch went silent when its shard left and came back](watch-deaf-after-a-reversed-move.md)
- [A winner's repeat was told `id_expired`](winner-told-expired.md)
- [A lost turn without a claim makes `accept-loss` give up logged claims](lost-turn-takes-logged-claims.md)
- [A claim under another's id was told `won`](reused-id-was-told-won.md)
- [A list's stamps stayed in the future after the clocks were put right](stamps-stay-in-the-future.md)
- [A list refused right ids for weeks after all clocks had been ahead](watermark-stayed-in-the-future.md)
- [Right ids are refused as too far ahead](right-ids-refused-as-ahead.md)
- [A repair never ended, since it took an edit that it lacked for retired](repair-took-a-lost-edit-for-retired.md)
- [A restart undid `accept-loss`](accepted-loss-came-back.md)
- [A list's second accepted loss gave a second winner, or never ended](second-loss-of-a-list.md)
- [`vouch` misses nodes that have moved while the map has no majority](commands-miss-nodes-that-have-all-moved.md)
- [A backup failed while the cluster grew](backup-failed-while-shards-moved.md)
- [A collection moved the quantity of a long item](collection-moved-a-long-item.md)
- [Decreases that roamed between removes took the square of their number](decreases-among-removes-froze-nodes.md)
- [A sum forgets a decrease or a `set` that a returning disk's edit needs](sums-forget-what-a-returning-disk-needs.md)
- [A node that waits to enter its cluster relays nothing](waiting-node-relays-nothing.md)
- [A loss goes unreported if rot takes the edit's row, the base and the log](loss-without-a-trace.md)
- [A link that had flapped gave way to a route that carried only heartbeats](flapped-link-yields-to-a-blocked-way-round.md)
- [The Rust client sent calls to another cluster at a dead member's address](client-wandered-into-another-cluster.md)
- [A stored edit was spent on another cluster](stored-edit-spent-on-another-cluster.md)
- [The first copy of a remove came last, and took later adds for good](late-first-copy.md)
- [A leader kept its shard while only its heartbeats got through](leader-behind-blocked-lanes.md)
- [One node's fast clock made a library repeat an edit for too long](one-fast-node-dated-an-id.md)
- [One item's concurrent changes froze every node](one-item-freezes-nodes.md)
- [Each repeated edit has a long item counted anew](one-repeat-recounts-its-item.md)
- [A `remove` after a brief claim took nothing](remove-after-a-brief-claim.md)
- [Logged claims were trimmed before an operator could accept a loss](claims-trimmed-before-the-word.md)
- [A remove in a hole makes its list as large as its shard is old](remove-in-a-hole-names-every-origin.md)
- [The repeat of a `remove` brings back what its first copy took](repeat-brings-back-what-was-removed.md)
- [A `set` under a stored id left an add that was replayed under one](replayed-add-is-missed-by-a-set.md)
- [A writer that returned after a month was taken to have a gap](returning-writer-had-a-gap.md)
- [A removed add came back with a disk that had been declared destroyed](removed-add-returned-with-a-destroyed-disk.md)
- [An item is never summed after a `set` whose session saw a lost edit](set-of-a-lost-session-is-never-summed.md)
- [A writer that stopped sending ids was taken to have a gap](writer-that-dropped-its-ids.md)
- [The fresh token of a lookup was called too old](fresh-token-of-a-lookup.md)
- [A node that has only other shards relays nothing](node-of-other-shards-relays-nothing.md)
- [A late decrease under a stored id took a later add](late-decrease-under-a-stored-id.md)
- [An id that was a little fast made a late decrease seem prompt](fast-id-hid-a-late-decrease.md)
- [A session was called lost while a seat's next tenant had its edit](last-copy-at-a-next-tenant.md)
- [A sound disk refused a read after restarts](sound-disk-refused-a-read.md)
- [A machine that wakes from a suspension takes late copies](woken-machine-takes-a-late-copy.md)
- [A `set` that a library had held back took too little when it was repeated](held-back-set-takes-too-little.md)
- [Two minutes of slow clocks made a list forget its writers](slow-clocks-forgot-writers.md)
- [A sound heir refused reads after a restart beside a damaged peer](restarted-heir-refused-reads.md)
- [Read errors that passed made a node destroy intact data](passing-read-errors.md)
- [An upgrade can change the outcome of a claim or checkout of a long item](upgrade-changes-an-outcome.md)
- [An edit that had been salvaged passed for lost after a second hole](salvaged-edit-passed-for-lost.md)
- [A restarted node kept to a jammed way, and did not rejoin](rejoin-kept-to-a-jammed-way.md)
- [A batch forked a list, and two shoppers won one item](a-batch-forked-a-list.md)
- [A few batches held up every node](a-few-batches-hung-every-node.md)
- [An id had another fate for each request that named it](an-id-had-several-fates.md)
- [Three answers made a session see what they did not show](answers-widened-what-a-session-saw.md)
- [An edit in doubt whose session had seen no list was made to take nothing](blind-edit-was-made-to-take-nothing.md)
- [Busy sessions starved a watch of many lists](busy-sessions-starved-a-watch-of-many.md)
- [`can-stop` let the only relay stop](can-stop-let-a-relay-stop.md)
- [`trellis checkout` in doubt named no round](checkout-in-doubt-named-no-round.md)
- [A checkout swallowed a decrease](checkout-swallowed-a-decrease.md)
- [TypeScript's `claimAll` claimed what its array held later](claim-all-read-its-array-late.md)
- [Commands believed another cluster at a member's address](commands-believed-another-cluster.md)
- [The console erased another list than the chosen one](console-erased-a-namesake.md)
- [The console called a request refused that had taken effect](console-refused-a-second-copy.md)
- [A household's debt grew without end, and stopped sockets](debts-that-nothing-slowed.md)
- [One early view made every later queued removal take nothing](early-view-voided-queued-removals.md)
- [After a browser's storage was cleared, a queued edit vanished](edit-vanished-after-a-cleared-store.md)
- [Errors on the way from the log to a list were swallowed, or stopped the node](errors-between-log-and-list.md)
- [The example did not start with `--dir`](example-dir-twice.md)
- [A double click acted on two different things](example-double-click.md)
- [Erased text stayed on open pages, and a late + brought it back](example-erased-text.md)
- [Notices outlived what they told of](example-stale-notices.md)
- [Two shoppers both read "You have it"](example-two-holders.md)
- [After a call with no answer, the example showed two holders or invited a second checkout](example-calls-without-an-answer.md)
- [Text that was being typed in came back after an erase](example-draft-undid-an-erase.md)
- [A claim was told `id_expired`, and won after a crash](expired-id-ran-after-a-crash.md)
- [A failed login took a prepared edit out of its session's order](failed-login-unordered-an-edit.md)
- [A stranded session of 150 edits was never rescued from afar](far-majority-never-rescued-a-session.md)
- [The feed said that nothing was new when it could not know](feed-believed-it-was-current.md)
- [After a restore, the feed skipped receipts](feed-had-a-gap-after-a-restore.md)
- [Pages of the feed, and watches of many lists, escaped the account of memory](feed-pages-and-many-watches-were-not-charged.md)
- [A poll of the feed failed while its first address was cut off](feed-poll-waited-twice.md)
- [After `accept-loss`, the feed skipped new receipts](feed-skipped-after-an-accepted-loss.md)
- [An acceptance that had done its work was resumed after a restart](finished-acceptance-was-resumed.md)
- [A worker that was forked during a lookup never connected](fork-during-a-lookup-hung.md)
- [A worker that was forked beside an idle outbox found its store locked](fork-locked-an-idle-outboxs-store.md)
- [A founder that was given `--join` left its addresses](founder-with-join-left-its-addresses.md)
- [A full token let a removed add be bought through its other copy](full-token-let-a-removed-add-be-bought.md)
- [A generator of edits could hang every Python client of a process](generator-hung-every-python-call.md)
- [An id whose outcome was given up ran again if it was dated ahead](given-up-ids-ran-again.md)
- [The removal of a node whose disk hangs stopped after 64 shards](hung-disk-stopped-all-moves.md)
- [An import brought won edits of an item that the cluster held](import-brought-won-edits-of-a-held-item.md)
- [An import called a damaged folder whole](import-called-a-damaged-folder-whole.md)
- [An import dropped a sum](import-dropped-a-sum.md)
- [An import dropped adds that came after a claim](import-dropped-adds-after-a-claim.md)
- [An import failed on a read-only folder](import-failed-on-a-read-only-folder.md)
- [An import gave back what a take took](import-gave-back-a-take.md)
- [An import guessed what a claim had won](import-guessed-what-a-claim-won.md)
- [An import mixed up two migrations](import-mixed-up-two-migrations.md)
- [An import overlooked a claim that was only logged](import-overlooked-a-logged-claim.md)
- [An import overlooked the steps of a folder beside a busier cluster](import-overlooked-steps-beside-a-busier-cluster.md)
- [An import skipped a backlog that a claim had overtaken](import-skipped-an-overtaken-backlog.md)
- [An import skipped the edits that a loss had given up](import-skipped-edits-after-a-loss.md)
- [An import skipped edits that were made during the backup](import-skipped-edits-made-during-a-backup.md)
- [An imported set added to what it had replaced](imported-set-added-to-what-it-replaced.md)
- [An invalid prepared edit blocked its item's later ones in other sessions](invalid-prepared-edit-blocked-the-next.md)
- [After `accept-loss`, an item whose holder was in doubt could be won again](item-in-doubt-was-won-again.md)
- [A provider's last signing key could not be withdrawn](last-key-could-not-be-withdrawn.md)
- [A receipt was dropped hours after its checkout](late-checkout-lost-its-receipt.md)
- [Two logs in memory were bounded by counts and times, and not by bytes](logs-in-memory-were-bounded-by-count.md)
- [One household's long answers made others' edits `unknown`](long-answers-dropped-short-ones.md)
- [Over 4,096 logged claims of a rotten list were all dropped](long-log-dropped-for-a-lost-row.md)
- [A lookup showed erased text to the erase's token](lookup-showed-erased-text.md)
- [A watch of many lists ended if its first login failed](many-watch-gave-up-on-a-failed-login.md)
- [Python's watch of many lists let a session see what its caller had not got](many-watch-saw-for-its-caller.md)
- [A watch of 1,000 lists ended them all with `too_large`](many-watches-ended-as-too-large.md)
- [The migration called a log that was cut short whole](migration-called-a-cut-log-whole.md)
- [A store that the new Python library had opened jammed the last release's](new-python-store-jammed-the-last-release.md)
- [After nine edits without a read, a remove took adds that its session never saw](ninth-edit-widened-a-remove.md)
- [Restarted nodes never connected over a narrow path](no-connection-over-a-narrow-path.md)
- [`node remove` and `node add` could wait for ever](node-remove-waited-for-ever.md)
- [A region with an old disk counted as heard](old-disk-counted-as-heard.md)
- [An older folder brought back what was bought or won](older-folder-brought-back-what-was-won.md)
- [One forbidden list ended the watches of all others](one-forbidden-list-ended-every-watch.md)
- [An online outbox's removal was answered and did nothing](outbox-edited-under-an-old-token.md)
- [An outbox did not send what a closed tab had left, and `flush` succeeded](outbox-left-a-closed-tabs-edits.md)
- [An outbox never showed a cluster that was founded with another secret](outbox-never-followed-a-new-secret.md)
- [Behind nginx, one oversize edit jammed an outbox](oversize-edit-jammed-an-outbox.md)
- [After `accept-loss`, an overwritten withdrawal could cancel an answered claim](overwritten-withdrawal-cancelled-a-claim.md)
- [An authority after a byte order mark was skipped](pem-block-was-skipped.md)
- [`trellis receipts --cursor` moved past output that nobody had read](piped-feed-skipped-receipts.md)
- [A loss of power during the log's renewal passed for damage](power-loss-in-a-renewal-passed-for-damage.md)
- [A prepared edit did not come after a call that was under way](prepared-edit-missed-a-call-under-way.md)
- [Python's calls hung once the main thread had returned](python-hung-after-main.md)
- [Python's `queue` waited behind name lookups](python-queue-waited-for-lookups.md)
- [Python alone got `too_large` for 400 KB of Cyrillic](python-refused-cyrillic-notes.md)
- [Queued adds went to a large rehearsal, and never to their own cluster](queued-adds-were-spent-on-a-rehearsal.md)
- [A refilling node acknowledged removals that took nothing](refilling-node-took-a-blind-removal.md)
- [Refused checkouts used up a household's growth for the day](refused-checkouts-used-up-the-day.md)
- [A removed machine could not come back in another region](removed-machine-could-not-change-its-region.md)
- [A removed node set edits aside, and nothing reported it](removed-node-set-edits-aside-unreported.md)
- [A repeat counted beside an import](repeat-counted-beside-an-import.md)
- [A repeat counted twice after a very long cut](repeat-counted-twice-after-a-long-cut.md)
- [The repeat of an edit that had no id moved it back](repeat-moved-an-edit-that-had-no-id.md)
- [A repeat named too few regions in `unheard`](repeat-named-too-few-unheard.md)
- [A resent remove took its own session's later add](resent-remove-took-a-later-add.md)
- [A session stayed stranded after it had resent its edits](resent-session-stayed-stranded.md)
- [A restore let given-up operations run again](restore-ran-given-up-operations-again.md)
- [A Rust client never asked its given addresses again](rust-client-never-asked-its-addresses-again.md)
- [A sealed edit lost an id from its `after`](sealed-edit-lost-its-after.md)
- [A second import gave back a take](second-import-gave-back-a-take.md)
- [With a shared store, a queued `remove` missed what its view showed](shared-outbox-missed-what-it-showed.md)
- [With a shared store, a queued `remove` took an add that its view never showed](shared-outbox-took-an-unseen-add.md)
- [With a shared store, a view went back to before a checkout](shared-outbox-view-went-back.md)
- [`trellis show` exited with 0 though it had written nothing](show-succeeded-unwritten.md)
- [Six outboxes blocked all of a page's calls](six-outboxes-blocked-a-page.md)
- [Two slow clocks of five ended timed claims at once](slow-clocks-ended-a-claim.md)
- [Over a slow link, a long answer never arrived](slow-link-never-got-a-long-answer.md)
- [A slow reader of a watch fell ever further behind](slow-reader-got-every-old-state.md)
- [A provider's sound tokens were refused](sound-tokens-were-refused.md)
- [`SqliteStore` followed the working folder](sqlite-store-moved-with-the-folder.md)
- [The summed parts of a numbered batch counted again](summed-batch-counted-again.md)
- [The 1,001st prepared edit dropped the first from the order](thousandth-edit-unordered-the-first.md)
- [`token_too_old` for a token that lacked one edit](token-too-old-after-one-edit.md)
- [`too_large` where there was room](too-large-too-early.md)
- [Unread watches stalled a Rust client's calls](unread-watches-stalled-rust-calls.md)
- [A waiting `remove` took an add that was prepared after it](waiting-remove-took-a-later-add.md)
- [An id from far ahead ran if it came during an election](candidate-took-an-id-from-ahead.md)
- [A checkout carried the wrong decrease](checkout-carried-the-wrong-decrease.md)
- [A dead address kept an outbox from sending what a node lacked](dead-address-hid-behind.md)
- [Edits that were queued during a rehearsal went only there](edits-queued-at-a-rehearsal-were-lost.md)
- [An erased add returned after an import](erased-add-returns-after-an-import.md)
- [Erased text came back to the disks after a long cut](erased-text-returned-after-a-long-cut.md)
- [With a slow clock, a cut-off page said "You have it" for too long](example-slow-clock.md)
- [An expired token was not renewed while the provider was away](expired-token-was-not-renewed.md)
- [With many nodes in a region, the feed always said that there was more](feed-of-many-nodes-never-ended.md)
- [A claim ran without an edit of its session that had turned up elsewhere](found-edit-passed-for-retired.md)
- [An idle second tab kept a session stranded](idle-tab-kept-a-session-stranded.md)
- [An import counted an edit again whose id both sides had collected](import-counts-a-collected-repeat.md)
- [An import guessed what a claim had won, and deleted an item that it did not import](import-guesses-what-a-claim-won.md)
- [An import left claims and receipts that the folder had ended or erased](import-leaves-ended-claims.md)
- [An import never met its list in a full cache](import-never-met-its-list.md)
- [An imported take or checkout ran again under its id](imported-step-runs-again.md)
- [An imported sum added two concurrent sets](imported-sum-added-two-sets.md)
- [Two nodes kept to a way round that lost most frames](kept-to-a-lossy-way-round.md)
- [A replica that lagged its session refused a claim that it could have ordered](lagging-replica-refused-a-claim.md)
- [An attempt just before the deadline turned a refusal into Unknown](last-attempt-turned-a-refusal-into-doubt.md)
- [A list that came during a rescue stranded the session again](list-during-a-rescue-stranded-again.md)
- [Past `remember_mib`, a removed add was bought through its other copy](long-cut-ended-every-doubt.md)
- [Long edits took a node to 2.6 times its memory](long-edits-passed-the-budget.md)
- [In Rust a long request never got over a slow link](long-rust-request-had-six-seconds.md)
- [An older folder brought back what a folder in doubt had bought](older-folder-undoes-a-doubt.md)
- [An older store passed for whole beneath an emptied log](older-store-beneath-an-emptied-log.md)
- [A prepared `remove` took adds that only the session's outbox had got](outbox-saw-for-its-session.md)
- [An outbox waited for an edit whose body it had dropped](outbox-waited-for-a-dropped-edit.md)
- [A removal that was queued twice took a note that no view had shown](queued-removal-hid-an-unseen-note.md)
- [A repeated offer gave a first answer a later list](repeated-offer-gave-a-later-list.md)
- [A `remove` that was replayed after a read took later adds](replay-after-a-read-took-later-adds.md)
- [A rescue let a `remove` take another tab's add](rescue-named-an-unseen-queued-add.md)
- [After a rescue, a checkout bought what the session's own decrease had taken](rescue-reordered-a-decrease.md)
- [A rescue lost the order of edits that another tab had sent](rescue-unordered-what-another-tab-sent.md)
- [The resend of a retried edit got `unknown` until the heal](resend-of-a-retry-stayed-unknown.md)
- [A resend meant whatever its token had seen](resend-was-bound-to-its-token.md)
- [A stranded session's resends got `token_too_old`](resend-was-too-old.md)
- [A `remove` left what the answer to a retried claim had shown](retried-claim-showed-the-unseen.md)
- [A second queued edit took what the first had spared](second-queued-edit-took-the-spared.md)
- [A stranded session of over 256 edits was never rescued](session-of-300-edits-stayed-stranded.md)
- [A claim of one item widened a remove of another](short-hash-widened-a-remove.md)
- [A new client took a lone rehearsal if its own cluster was slow for a second](slow-cluster-lost-the-vote.md)
- [After `forget`, a session did not see its outbox's view](view-after-forget-was-not-seen.md)
- [A port that had just been found free was in use](probed-port-stayed-in-use.md)
- [An answer dropped what a `saw.` token had seen](answer-dropped-what-a-token-had-seen.md)
- [A removal after many brief claims took nothing](blur-overlooked-retired-edits.md)
- [The calls that a prepared text carried lost their order](carried-calls-lost-their-order.md)
- [A carried decrease took nothing from its add's second copy](carried-decrease-missed-a-second-copy.md)
- [A checkout that had only the repeat of a decrease lost a later add](checkout-carried-only-the-repeat.md)
- [After `accept-loss`, a claim that had lost was named as the holder](claim-in-doubt-was-named-holder.md)
- [Decreases kept the spans of adds that were summed](decreases-kept-summed-spans.md)
- [A removed add was bought after an erase](erase-ended-a-doubt.md)
- [An erase swallowed a decrease whose add it lacked](erase-swallows-a-decrease.md)
- [Erased text stayed in damaged files](erased-text-stayed-in-damaged-files.md)
- [A fast device's lost claim ran again](fast-devices-lost-claim-ran-again.md)
- [Fresh ids got `id_expired` after an accepted loss](fresh-id-expired-after-a-loss.md)
- [TypeScript named an edit with half a character](half-a-character.md)
- [An import chose the wrong edits as those that a claim had won](import-misjudged-what-was-won.md)
- [An import gave back what the restored cluster had taken](import-overlooked-a-take.md)
- [An import took a repeated take for the one in the folder](import-took-a-repeat-for-the-step.md)
- [An import trusted three coincidences](import-trusted-three-coincidences.md)
- [An import expired fresh ids after the old cluster's clocks had been ahead](import-went-by-a-stamp-from-ahead.md)
- [An imported erase left its text on the disk without a word](imported-erase-left-its-text.md)
- [One lost page kept a leader from ordering a list](lost-page-stalled-a-leader.md)
- [The merge of a backlog got other regions' claims shed](merge-got-claims-shed.md)
- [A list that rot took with its name read as empty](nameless-list-read-as-empty.md)
- [An old disk refused edits behind a cut after a change of its peer port](old-disk-refused-edits-after-a-new-port.md)
- [An old row brought a retired edit back](old-row-brought-back-a-retired-edit.md)
- [A cluster's own claim hid a logged checkout from an import](own-steps-hid-a-logged-checkout.md)
- [Python took an enum member for another item](python-enum-item.md)
- [A receipt was glued to half a line](receipt-glued-to-a-torn-line.md)
- [The token of a repeated claim saw more than its answer showed](repeat-saw-more-than-it-showed.md)
- [A repeat that left out a quantity was refused](repeat-without-a-quantity.md)
- [A rescue changed what an edit took](rescue-changed-what-an-edit-took.md)
- [A rescue that sent nothing forgot what the session had read](rescue-without-a-copy.md)
- [A resent removal took another's add that fitted a full filter](resend-trusted-a-full-filter.md)
- [A retried remove missed what a settled claim had shown](retried-remove-after-a-settled-claim.md)
- [An edit from a returning disk counted twice, or miscounted a sum](returning-disk-miscounted.md)
- [The sender of a text saw all that its preparer had seen](sender-saw-what-the-preparer-had.md)
- [One edit's answer saw all of its origin's retired edits](span-covered-retired-edits.md)
- [The rows that an import makes passed for clients' edits](stand-ins-passed-for-edits.md)
- [A list that outlived a total loss did not reach an empty disk](surviving-list-reached-no-empty-disk.md)
- [A sound founder refused an operator's word](unfilled-founder-refused-a-word.md)
- [A list's head that could not be decoded stopped the node](unreadable-head-stopped-a-scan.md)
- [A view hid what a queued removal spared](view-hid-what-a-removal-spared.md)
- [An outcome was given up though its entry was whole](whole-entrys-outcome-was-given-up.md)
- [A young resend got `id_expired` under a fast clock](young-resend-expired.md)
- [A late decrease put an item in dispute with no fault](late-decrease-disputed-a-sum.md)
- [The sender of another's text saw too much, or a decrease alone](anothers-text-and-what-its-sender-sees.md)
- [A checkout took a node past its memory](carried-rows-grew-with-the-square.md)
- [A claim was invalid just after the device's clock was put right](claim-was-invalid-once-the-clock-was-right.md)
- [A copy that had set edits aside passed for having handed over](copy-set-edits-aside-and-seemed-done.md)
- [A counter counted an addition twice](counter-counted-a-late-copy.md)
- [A cursor from an acceptance that was undone skipped receipts](cursor-from-an-undone-loss.md)
- [A report from an ended run filled a gap in the log](dead-runs-report-filled-a-gap.md)
- [One read stalled a node for 12 seconds](doubt-took-quadratic-time.md)
- [Each add of a backlog had all waiting decreases judged again](each-add-woke-every-decrease.md)
- [A refilling node acknowledged a `set` under a stale token](empty-disk-took-a-stale-set.md)
- [After a rescue that failed, the session could read nowhere](failed-rescue-stopped-reads.md)
- [`trellis receipts --follow` gave up if it started in an outage](follow-ended-in-an-outage.md)
- [`forget` took a shared view back before an erase](forget-took-a-view-back.md)
- [After a loss of most disks, given-up operations ran again](given-up-operation-ran-again.md)
- [A heal settled every pile of edits at once, and got edits shed](heal-settled-every-pile-at-once.md)
- [A claim got `no_majority` just after a move](heir-denied-its-majority.md)
- [An import miscounted items that one side had summed](import-misjudged-sums.md)
- [A remove that was repeated under joined tokens took a later add](join-widened-a-repeated-remove.md)
- [Late copies of erased decreases stalled the nodes](late-copies-rebuilt-an-erased-pile.md)
- [A late copy kept erased text on every disk](late-copy-kept-erased-text.md)
- [A late copy from a given-up disk kept erased text](late-removal-kept-an-erased-name.md)
- [A set that a checkout has kept lowers a set of the next round](kept-set-lowers-a-late-set.md)
- [What a checkout had kept came back, or was counted short](kept-rows-came-back.md)
- [An erased edit went on waiting for one that had come](mask-missed-the-edit-that-it-awaited.md)
- [Late heartbeats passed for a lost majority](late-heartbeats-passed-for-no-majority.md)
- [A leaving node counted damaged peers as copies](leaving-node-counted-damaged-peers.md)
- [The repeat of a named remove was acknowledged and took nothing](named-remove-was-sealed-blind.md)
- [A writer's repeat expired in minutes if a node had made its id](nodes-id-lost-its-writer.md)
- [An earlier decrease took an add at a refilling node](old-decrease-took-an-add-at-an-empty-disk.md)
- [An outbox swallowed `session_lost`](outbox-swallowed-session-lost.md)
- [A poll of the feed renewed its credential only once](poll-renewed-only-once.md)
- [Prepared texts were too long, unreadable for older libraries, or counted though refused](prepared-texts-at-their-bounds.md)
- [A queued edit missed its own session's add](queued-edit-missed-its-sessions-add.md)
- [A session's remove missed an add that was pending in its outbox](remove-missed-a-pending-add.md)
- [A remove skipped its session's set that was in doubt](remove-skipped-a-set-in-doubt.md)
- [A repeated `brief` claim guessed what it had seen by the quantity](repeat-guessed-by-the-quantity.md)
- [A replayed remove took what a brief claim had told, and the guard refused too much](replay-after-a-brief-claim.md)
- [A token forgot what `stale_token` had told it, and a batch pushed a claim's item out](token-forgot-what-stale-token-told.md)
- [A session's concurrent adds made its own token too old](concurrent-adds-made-their-token-too-old.md)
- [A rescue dropped the edits of a joined token](rescue-dropped-a-joined-tokens-edit.md)
- [The benchmark's ledger forgot an item that decreases had hidden](ledger-forgot-an-item-at-zero.md)
- [One session's rescue stranded the next](one-rescue-stranded-the-next.md)
- [A rescue mistook whose edits the session had read](rescue-mistook-whose-edits-it-had-read.md)
- [A retry at a lagging node was answered as a first copy](retry-was-answered-as-a-first-copy.md)
- [Rust's feed waited at a paused node, past its deadline](rust-feed-waited-at-a-paused-node.md)
- [Rust's `Watches` ended while no credential could be fetched](rust-watches-ended-without-a-login.md)
- [A seat that passed twice counted as an empty disk](seat-that-passed-twice-counted-as-empty.md)
- [A small leap of the uptime ended timed claims early](small-leap-ended-claims-early.md)
- [On a list whose stamps were ahead, a fresh id expired after a loss](stamps-ahead-closed-gaps-between-ids.md)
- [TypeScript rounded a counter beyond 2^53](typescript-rounded-a-counter.md)
- [A base that could not be decoded stopped every start](undecodable-base-stopped-every-start.md)
- [The console and the example showed an item with an unknown holder as free](unknown-holder-shown-as-free.md)
- [After an upgrade, an edit that never counted disputed its item](upgrade-disputed-a-new-id.md)
- [`vouch` exited with 0 though no node had answered](vouch-succeeded-unheard.md)
- [A leader that loses most of its frames is not replaced](leader-that-loses-most-frames-stays.md)
- [An import brought back a part of a batch](import-brought-back-a-part-of-a-batch.md)
- [An import passed over the claim of a removed item](import-missed-the-claim-of-a-removed-item.md)
- [An import took away the cluster's own copy of an edit that a claim had won](import-took-the-clusters-copy-of-a-won-edit.md)
- [Following an import's advice sold a seat twice](imports-advice-sold-a-seat-twice.md)
- [An import let the folder with the only receipt of an order be deleted](import-let-the-only-receipt-go.md)
- [A second load counted lines twice](load-counted-lines-twice.md)
- [A load added to what its node had not seen](load-added-to-unseen-edits.md)
- [A load left a claim the end that it had](load-left-a-claim-its-end.md)
- [A load dropped timed claims by its own clock](load-went-by-its-own-clock.md)
- [A load misread some files, and refused some exports](load-misread-or-refused-files.md)
- [An old build served on after a region was renamed](old-build-served-on-after-a-rename.md)
- [`finalise` ended before the nodes had the format](finalise-ended-too-soon.md)
- [An old node ignored the Rust library's wish for two copies](old-node-ignored-two-copies.md)
- [`can-stop` went by a cut-off node's map](can-stop-went-by-an-old-map.md)
- [An upgraded cluster kept its old bugs until someone remembered `finalise`](upgrade-stayed-unfinished.md)
- [The example and the console bought what a shopper had not seen](example-bought-an-unseen-name.md)
- [The example said "Letting go" of claims that stood](example-kept-letting-go.md)
- [A click in the example landed on a row that had just arrived](example-click-slipped.md)
- [The console buried what a receipt had bought](console-hid-what-was-bought.md)
- [A replica never found a leader whose frames it had never had](unheard-leader-was-never-doubted.md)
- [Several tabs, or six watches of one list, blocked a browser's calls](tabs-used-up-the-connections.md)
- [An outcome that could not be decoded stopped the node](unreadable-outcome-stopped-the-node.md)
- [A doubt behind a gap never ended](doubt-behind-a-gap-never-ended.md)
- [A prepared edit waited for a call that had died with its process](prepared-edit-waited-for-a-dead-call.md)
- [A snapshot carried a vote into a later term](snapshot-carried-a-vote-forward.md)
- [A leader that had been suspended shortened a timed claim](suspended-leader-shortened-a-claim.md)
- [A withdrawn admin credential went on working through a request that it had begun](ended-admin-kept-its-open-requests.md)
- [A withdrawn credential's idle pipelines kept its household out](ended-credential-kept-its-household-out.md)
- [A mistake in the withdrawals file put a key in the log](mistaken-withdrawal-logged-the-secret.md)
- [A withdrawal by the manual withdrew nothing](fingerprint-of-a-header.md)
- [Checkouts with a stale `expect` stalled every replica, and again after a restart](stale-expect-stalled-every-replica.md)
- [One household's long claims took every node far past its budget](long-claims-were-in-no-account.md)
- [`copies: 2` used up the household's allowance in the second region](second-copy-wrote-the-whole-list.md)
- [Edits that awaited their second copy crowded out other edits and reads](awaited-copies-crowded-out-edits.md)
- [Refused batches took a hundred times their size](empty-entries-took-a-hundred-times-their-size.md)
- [One burst of listings failed everybody's listing and feed](burst-of-listings-filled-the-scan-queue.md)
- [`"expect": null` bought without a condition](expect-null-dropped-the-condition.md)
- [A body that was cut short was `invalid`, which libraries take for final](cut-short-body-was-invalid.md)
- [A node that could not reach the identity provider refused a new key's tokens for 15 s](dark-provider-refused-a-new-key.md)
- [A call that timed out behind the outbox left no trace in its session](waiting-call-left-no-trace.md)
- [The checker demanded an edit of which every copy was destroyed](two-shown-copies-passed-for-safe.md)
- [A leap of one monotonic clock barred new ids after a loss](monotonic-leap-barred-new-ids.md)
- [Some adds of a long item carried every origin](adds-carried-every-origin.md)
- [A full disk kept its expired outcomes](full-disk-kept-its-expired-outcomes.md)
- [Late edits filled the disk with copies of old ids](late-edits-filled-the-disk.md)
- [Long lists were read all at once](long-lists-were-read-all-at-once.md)
- [A node at its memory limit was killed at every start](node-was-killed-at-every-start.md)
- [Old ids were read all at once](old-ids-were-read-all-at-once.md)
- [A refill read all receipts at once](refill-read-all-receipts-at-once.md)
- [Corruption in a shard that a node had left made it refuse `vouch`](corruption-in-a-left-shard-refused-a-vouch.md)
- [The simulator misjudged which time the regions had shown](simulator-misjudged-a-regions-vote.md)
- [Concurrent rescues left a session unable to call](concurrent-rescues-wedged-a-session.md)
