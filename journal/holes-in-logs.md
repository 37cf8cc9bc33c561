# A hole in a log costs its own records, and nothing that another log has

*5 January 2027*

**The problem.** The log had parity for a sixteenth of each frame, which mends a flipped bit and no lost page. It was replayed as far as
its first hole, and of what followed a node kept only its own edits and its holds. On real processes, with one zeroed page in each log:

| | Before | Now | Now, with two or three pages |
|---|---|---|---|
| Five logs, 200 claims | ordering stopped | nothing lost | nothing lost |
| Three logs, and two nodes behind a cut | `accept-loss` gave 131 second winners | nothing lost | nothing lost |
| Two nodes behind a cut, 2,000 edits | 111 lost | nothing lost | nothing lost |
| One node behind a cut, 2,000 edits | 600 lost | nothing lost | 137 lost with 8 KiB, and 1,189 saved as shadows |

Parity alone would leave all that for the second page. Piecing together alone would leave a lone node's page lost. So there are both.

## Parity by pages

Every 30 pages are followed by two with their checksums and their XOR. That is about the bytes that the old parity took, and the write that
fills a stripe carries it. The difficulty is the stripe that is still open. These ways were weighed, and only the last was built.

- *Parity for each frame* needs a page of its own for each, so a frame of 100 bytes would take 8 KiB.
- *The open stripe's parity in its place in the segment* makes each sync write in two places.
- *In a small file that is written after each sync, and synced only in a pause.* It survives a crash of the process at once, and a loss of power
  100 ms later. It also proves how far the log had come, so a wiped last frame no longer passes for a torn write.

`measure_log` at 10 MB/s, with parity and without side by side, three runs of 8 s at a load average of 70 to 90: 134, 124 and 118 µs of CPU
for a sync, against 122, 124 and 117. That includes the scrub. Waits did not differ beyond the noise, which was large.

The scrub reads one stripe every 250 ms, or eight a second in a pause. At the peak that is a twentieth of what is written. But no byte of a running node's log is needed for
more than about a minute. What parity cannot mend, the scrub outruns: every shard is stored from memory.

## Piecing Raft logs together

Each record of entries now names the entry before it, so an entry means something apart from its log. While a shard has no leader, replicas pool such
links, and each takes any chain that is more up to date than its own log. Nobody needs to know which entries were committed, or which were
overwritten inside a hole: a chain is the start of some leader's log, and the election decides as ever. Keeping only entries known to be
committed was the first plan. It loses the claim that a leader answered just before the crash.

A replica with a hole used to answer a rejoining peer as if it knew its promises. Two of them and two that had missed a claim could then elect a
leader without it. Now its answer counts only once all have answered, and its lack of a hold refutes nothing.

If an entry is in no log, the shard waits for `accept-loss`. The new leader then proposes the entries behind the gap again, so only the lost
entry's own list loses later claims.

**A hole with nothing after it** says nothing of what it held. Holes in the same place in all logs would take a quiet shard's last claim without a trace. So within 250 ms of any
record each shard notes how far its Raft log has come, and in a pause the last such notes are copied out of the log. A majority that
has no note after its holes waits for the operator. That also stops shards that have lost nothing, if most nodes die under load with holes in their last quarter second.

## Shadows

A version vector cannot say "this edit, and not the one before it". Three ways were weighed for an edit whose predecessor is lost.

- *Under its own dot.* The lost one passes for merged. Its session is not told, and if a copy turns up, replicas with equal vectors differ for good.
- *Under a new dot.* A removal whose session had seen it misses it.
- *Under a shadow of its dot:* the same number, and an origin with one more bit. Whoever saw the dot has seen the shadow. The lost dot stays
  uncovered, so its sessions get `session_lost`, and a late original is a twin by its name. This was built.

Two replicas that make shadows of one origin must make the same ones. So each first hears from all, and each answer carries the changes that wait there.
The price: while a region is away such a list answers `behind` at the damaged node. A node gives an id to every edit that has no number, so a late original always has a name.
The same path saves edits that built on a row which the store has lost.

A fetched difference is merged whole or not at all, so one that built on a lost edit used to be dropped. It is now taken apart into changes, which wait and are pooled like any.
A row does not say in which turn it was made, so such a decrease counts as older than every checkout. It may take too little. With the sender's turn it could take too much.

## Holes in logs and in stores at once

The simulator never drew both, since either may take the copy that the other spares. Now it computes which copies are left, and ends each seed of `log-holes` with a scene:
rotten checkpoints that are newer than the whole ones, and holes in between. That failed 15 of the first 200 seeds. On five real processes with 300 lists, 9 of the 16 runs with such
holes showed lists without a won claim. None of those stranded a shard; a story does, and the next claim after `accept-loss` had a second winner.

- **A rotten checkpoint that leads.** Links were pooled only while there was no leader. A leader whose checkpoint was past a follower's hole offered a snapshot, which nobody
  can copy from a damaged store. That store waited for the follower's whole rows to come as far. A follower now also pools when only damaged peers have its snapshot, or its own log has a hole.
- **A loss that was reported, or accepted, too early.** A replica that was about to regain its entries told a damaged peer that it was behind. It now keeps silent until the pooling is over.
- **The last copy of an entry was trimmed,** since a snapshot would do for a peer that is away. Nothing is trimmed before the rejoin, and entries are kept, in checkpoints too, for a peer that has lost its own.
- **Two damaged logs checked each other's reads.** And a replica passed for whole as soon as its log was, a second before the entries were applied. An answer to a fetch now says whether its sender is in that doubt.
  The price: while every replica in reach is, reads get `behind`.
  That also closed a sound heir which had merely heard of one damaged peer, for as long as it was cut off. An heir that has run since before its move has shown nothing that it could have lost,
  so it answers `unverified`. One that had restarted before it applied its seat's log could not tell itself from a wiped one, and [refused until later](bugs/restarted-heir-refused-reads.md).
- **A refill clung to a damaged source** for ever, over an object that the source could not send, though a whole peer had come up. It is now left as an ailing one is.
  So is a source with fragments, which may have lost outcomes and does not say so (seed 850 with `log-holes` on `c7dca65`).
- **A session was told that it was lost** once its own node had answered, though a third had said that edits waited behind its hole.
- **A disk that had lost its base refuted a hold,** as an empty one did when too few others knew their promises. That dropped a checkout which two disks held (1 of 2,800 seeds with both features).
  Now only a replica that knows its promises refutes anything.
- **A list whose only edit waited behind holes** was unknown to its replicas when a rotten store asked. That store reported it as lost (seeds 11200 and 94997 on `c7dca65`), or passed on a `have`
  that counted the edit, which was then dropped as merged (89221). Such lists are now named, and salvaged before a replica testifies.
- **A disk that was filled from a log with a hole** showed a list without its last claim, since that log had lost the commit too and so told of no damage (63464). Its fragments now tell.

Holding back reads until every peer has salvaged its edits was weighed too. One absent region would then close the whole shard, so a read without a token may lack such an edit for a moment, as it may one behind a cut.

## Two seeds that lost an edit rightly

Seed 17710 on `bec4989` and seed 97910 on `fec6b60` each lost an edit that had been read in a second region. That region had it in a fetched difference, and one hole took that record while another took the
original: at 3.98 s and 4.11 s in the first seed, and at 8.86 s and 8.32 s in the second. The simulator counted only changes as copies, so it saw the first loss and not the second. It now counts the edits in
fetched records and in stores too, and excuses an edit only when the last of them goes.

## Wrong guesses

- *A hole that is older than a shard's checkpoint can be ignored, and that is all.* The next run's records then build on what followed the hole, and a second hole there made them be
  replayed on less. The head now keeps a digest of the frames that were readable. The simulator found this in 3 of 2,000 seeds.
- *`accept-loss` can take effect at once.* Given just after a start, it would give up entries that were only waiting to be pooled.
- *A store whose log is gone is like an empty disk.* After `accept-loss` its lack of a hold refuted a decided claim that two other disks had (1 of 2,500 seeds).
- *The copy of the last notes shows that a hole at the end is older than the checkpoint.* After a loss of power the hole may reach further than anything shows. That gave one position
  to two claims, once in 80,000 seeds.
- *Any held offer may stand in for a lost entry.* Its operation may be in a later entry too, and then ran twice.
- *Fragments should always raise the bar.* One damaged leader's uncommitted entry then barred everybody. They count only if a majority is damaged or empty.
- *Only seats have fragments.* A node that was replaced kept the last copy of an entry to itself. Its promises now carry them.
- *What a start learns from the copy of the last notes, the next will learn too.* The copy counts only for a log that ends there. A second start took an
  all-hole log for one that had left no trace, and a shard waited for the operator with nothing lost (seed 13145 on `d67861f`). Each start now logs what it knows.
- *A stretch that is all hole means that the log is gone.* A later run may have made a checkpoint before the log let go of that stretch. The next start then
  counted as an empty disk, and a shard waited for the operator with nothing lost (seeds 23273, 37996 and 16463 on `c7dca65`). It is now weighed like any hole.
- *An object that is asked for can be salvaged at once.* If the base has rotted and the row has not, the shard's `have` no longer covers what the row has retired,
  so a retired edit was merged again (seed 74115 on `c7dca65`). Changes from before a retirement now wait until the replica has caught up.
- *A stranded entry that the leader's object is past can always be proposed again.* Not from a lineage that was given up: a replica that had yet to fetch the new one counted it as out of turn.
- *What could not be read stays so.* A last frame that came back lay beyond the point where the log had gone on, and was replayed on less than it builds on. The node could not start.
- *A founder knows that it has promised nothing.* Not with a hole in its log. In the cluster's first second, that refuted a claim which had been answered.
- *A sound replica should refuse reads while the damaged ones know of more.* It shows nothing older than it did before.

## Still open

An entry that is in no log stops the piecing for every list, also if its own list has a whole row that includes it. A list that has rotted in the up-to-date stores
is then reported as lost, and waits for `accept-loss`. That used to give up its later claims, and now [takes them from the logs](bugs/accepted-loss-gave-up-logged-claims.md#taking-turns-from-the-logs).

To do so without the operator was weighed, and not built. Nothing tells which list a lost entry was of. A list with a later entry could show by its turns that it has missed none,
unless that entry only repeats a turn. But the other lists of the same rotten block have no such entry, so the shard would wait for the operator all the same.
`known_issue_a_list_is_pieced_together_though_every_log_lacks_an_entry_of_another` shows the wait.
