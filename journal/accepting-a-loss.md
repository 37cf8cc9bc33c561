# Going on after a loss

*5 January 2027*

**The problem.** The test of `accept-loss` on real processes failed now and then (3 of 100 runs on a busy machine): a replica
that had refilled lacked a list. The simulator never showed it, since its rot spared a majority of each shard. So it got a last
scene, `total-loss`, which rots the same rows at every replica. That failed 84 of 400 seeds. 51 of those only reused a term
that every disk had forgotten, which the scene now allows. The other 33 were real: an accepted loss that never ended (22), replicas that
stayed apart (8), a lost list shown as empty (2), and one that took no claims.

## The cause

A catch-up trusts two numbers: every object has these edits, and the entries up to this index. An object that goes on from an
older row breaks both. The list in the test had one claim, taken in one round trip, and no edit. Its older row had that turn but no
index yet, so no listing ever named it. And the turns after an older row are not gone. They lie in Raft logs, holds and tokens, where one replica
takes them and another gives their numbers to new operations.

## The choices

Only the last was built.

- *Let the leader propose the list's new start as an entry.* That would be one agreed act. But replicas that lost their base need a
  snapshot, and no snapshot can be taken from a damaged peer. With three of them nothing commits.
- *Skip old entries by their index.* When all logs are lost, indexes begin again below the object's.
- *Skip 2⁴⁰ turns* (`repair/lineage.rs`). Every rule about old turns then applies unchanged: entries and holds are ignored, tokens are covered, and a
  fetch prefers the later copy. An empty edit makes every replica fetch it. The position, which users see, goes on from the older row.

What it gives up: two replicas that skip at once must start from the same turn. Each has heard all the others first, so they do,
unless a third was still applying old entries in between. Comparing would then find a contradiction, and the majority would win.

## What else the scene found

- An empty disk has all of a mark that was lost with its base, and so passed for a whole copy. One that is refilling now never ends a
  repair alone, and does not count as filled by matching damaged peers.
- A provisional object cannot merge a copy from before a retirement, yet waited for it. Each useless answer made it ask every
  peer again, so its fetches multiplied. Such a copy is now passed over, and an answer that brings nothing leads to no question.
- The word of the operator was forgotten when the last hole closed, before the replica had rejoined.
- With all logs lost, terms began again below those of the holds that had been saved, and nobody ever ended those.
- A retried claim whose turn was given up could get the outcome that had since taken its position.
- A replica on an empty disk may take the old entries from the log while the others give them up. It must then drop their outcomes with them.
  What it agreed in them may not merge into the others' copy, so it takes that as it is. An edit
  of its own on top [is salvaged](bugs/edit-on-given-up-turns.md).
- Replicas with no store had rejoined under a bar, began new lives at the operator's word, and then waited for another word.
- A replica that had lost its base and mended its holes still had no progress, so an empty disk matched it and passed for filled.
- A peer's last progress said "filled", and its next incarnation answered a fetch from an empty disk, so a list read as empty. The answer now says itself whether its disk is being refilled.

A sweep with holes in only a minority found a worse one. A new leader that had lost a list skipped the claims that were held on it, as soon as every peer
had answered "behind". But just after an election every peer is one entry behind. It now skips them only if no peer has a usable copy at all.

## Edits that may have been retired

A list that has retired an origin knows its edits only through the shard's progress. If every replica had lost that, an edit that was
still in a log passed for lost, and was salvaged a second time: removed items came back (seeds 40090, 60147 and 74502 on e43089d).
Dropping every such edit would lose those that really had not spread. So an edit is dropped only if it is from before both the
accepted loss and a retirement, and the list no longer names its origin. A retirement needs an answer from all five, so the edit can then
be new only if it was on a disk that was set aside. The three seeds are clean with that rule; it has no story of its own.

The same edits could come back from another replica's *older row* (seeds 50977 and 40258 on 041d36c). In one, an item's quantity changed. In the other,
some replicas still knew the edits for retired and some merged them, so they stayed apart. Dropping the whole outdated copy would lose the edits that it has
acknowledged since the damage. So a provisional object remembers which edits were in the row that it started from, and tells its peers. When the loss is accepted, those
of origins that a later copy no longer names pass for retired. What that gives up: an edit that a replica took between its answer and the retirement, that never spread,
and that is only in a row beneath a hole.

## Lists that never were

A hole's fingerprints were sometimes reported as lists that nobody knows, and the shard then waited for the operator (seed 99875 on 041d36c). A search had narrowed
the hole's range and kept all its fingerprints. The next search asked only for names within the range, so the rows outside it had none.
Dropping the fingerprints of named rows would uncover any other row with the same 16 bits. So such a hole now keeps its range, and only loses fingerprints.

## When what was given up turns up

A lineage is begun only for a list that is known to be damaged. With every log or every store gone, or most disks empty, no list is, and terms and turns
are simply used again. On real processes one folder from before, put back on one node, then forked the cluster in three runs of four, and never settled in the fourth.
Five such folders that only handed over took 69 edits that had been acknowledged since the loss.

A lineage for a whole shard would let their edits merge, but every comparison of terms and turns would have to know it. Instead `accept-loss` marks the map
when most regions have forgotten, and a folder that has neither the mark nor the operator's word is refused at its start. Each node saves the word first,
since the map has no majority until it has taken effect. The price is the edits that only such a folder has. The mark is also in the handshake, for a folder that starts behind a cut.

### The edits of such a folder

[`trellis import`](importing-a-folder.md) now brings them in. Two earlier attempts to bring them back were not kept.
[The first](bugs/foreign-folder-took-edits.md#fix) failed because an edit names turns whose numbers the cluster has used again.

The second took every turn and retirement out of the edits, those in the log and the unagreed ones in the store, and merged all of them as shadows. In stories, adds, removes,
sets and decreases then arrived, and a `set` from before the loss left a later add alone. But:

- **It gave a second winner.** The folder had an add and the claim that won it, and the cluster had neither. The add came back without its claim, and the item was won again, long after the operator's word.
  To leave such adds out, the start would have to replay the old log first. They could then not be told from the agreed adds that nobody has claimed, short of judging each list's lost turns anew.
- **A list closed at that node** (`behind`) while any region was away, since shadows need an answer from all.
- By our reading, an edit that a lost turn had agreed on, and that the log had let go of, would still be lost.
- A folder that holds only such shards, as with one node in a region, would have to be let in rather than refused. That was not built. No seed sets a shard aside either, so only stories would check it all.

## Still open

If every replica that has a list's retirement has lost its progress, [a retired edit may still be merged again](bugs/retired-edits-return-after-a-loss.md).

## "Nobody has it" is not for ever

Seed 7992 ended a repair without two edits, since no peer had them. One peer merged them from their stream a moment later. By then every replica's progress
counted them, so no catch-up passed them on. Refusing such late edits would have been simpler, but loses an edit that has a whole copy. The record
of losses now takes a note that an edit was found, and a replica that lacks it repairs the object again.

The same record carries the holes whose lists no peer ever knew. Those lists used to read as empty everywhere but on their own node.
Where a hole has no fingerprints either, any name in the shard could be among them. Refusing every untouched list for that
would turn each ruined disk behind a cut into an outage, so those lists still read as empty to a reader without a token.

## Wrong guesses

- *A listed object from before the loss may be ticked off.* The catch-up then counted its edits as had, and a later merge took them for retired.
- *What the source sent says what the object must cover.* A whole object is sent with all the dots that it may have retired, which nothing covers. That stopped ordinary catch-ups too.
- *A replica that looks for a found edit can be treated as damaged.* If the finder lost it again, all five were, and none could speak for the list's turns.
- *An empty object needs no new lineage.* An entry for it was still in the leader's log, uncommitted.

## The scrub

It read a whole shard at one go, and then sent a peer 8,192 summaries, for which both read all the shard's outcomes.
Now it reads 256 KiB at a time and compares 256 lists, reading only their outcomes.

Measured with `trellis bench scenarios/peak.toml --scale 0.01 --node-setting shards=10 --node-setting threads=2 --warm-up 70`, so that
shards have the peak's 40,000 lists. Five nodes ran on a machine with a load average over 100. The figures are from one node in one run each: the CPU
time of the thread that scans, plus `perf`'s share of the other threads' samples that were in `repair`.

| | Scanning | Elsewhere | Of one core |
|---|---|---|---|
| Whole shards, 2 MiB/s of the file (40 s, so two or three bursts) | 2.9 ms/s | 0.5 ms/s | 0.3% |
| Slices, `scrub_mib = 4`, which is about 2 MiB/s of the file (60 s) | 7.8 ms/s | 1.5 ms/s | 0.9% |
| Slices, `scrub_mib = 2` (60 s) | 4.3 ms/s | 1.1 ms/s | 0.5% |

The pace is by bytes, so this does not grow with the load, and a node at the full peak uses about one core. Slices cost more for each byte, so the
default is now 2. Loading the lists that differ is left out. The machine was too busy to show what bursts did to waits.
