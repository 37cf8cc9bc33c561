# Catching up, however large the shard and however slow the way

*5 January 2027*

**The problem.** Every fault test had small, busy shards on quick disks. At the size, age and speed of production, `3d5162d` said
that it had caught up when it had not, or never finished. Each fault is now a story in `crates/sim/tests/catching_up.rs`, and each
of those seven stories failed on the code before this change.

| What happened | Why |
|---|---|
| Thousands of lists missing for good, then two winners | A departing replica erased its shard under a queued scan, and sent the empty page as the last |
| A retried claim went from `lost` to `won` | After a paged history, outcomes that were only in memory counted as stored, and were left out of what was served |
| An edit stayed on one replica | It was merged behind a change that never was, so no progress report named it |
| Nothing arrived over 2 Mbit/s, or from slow disks (three ways) | A listing had 5 s and a fetch 2 s. Late answers were dropped, and their work stayed queued |
| A list of 12 items took 2,863 bytes, not 562, after 260 restarts | It was sent and stored with every origin that its shard ever had |
| A list over 64 MiB never replicated | Its frame was dropped without a word |

## Late, or lost?

A timeout cannot tell them apart, and for each timeout there is a slower link.

| Option | Verdict |
|---|---|
| Longer timeouts, or ones that go by the lane's measured queue | No. The second is what we had. It cannot see a scan that waits, nor one message that takes a minute |
| Ask again, and let the server drop repeats | Not enough. Once the answer has left, a repeat is answered too, and the link carries both |
| **A poll that follows the questions on their lane** | Chosen |

A lane keeps its order. So if a poll comes back, and says that the store is not being read for us, whatever was asked before it
and has not come is lost. Only that is asked again. A reordered frame costs a repeat, never a wrong answer.

Timeouts remain only for choosing *another* source, which goes on from the first unfinished key, and they double each time.
The catch-up then concludes only what both sources had.

## What a page covers

A listing has an id, which names the incarnation, and lives in the server's memory. Erasing the shard ends it, and a scan whose
listing has ended is skipped, or its page dropped. The asker takes only the page that begins where the last one ended.
It ticks an object off when its own copy covers what was listed, whoever sent it and whenever.

We wanted one pass in the order of the keys, which is simpler. But the lists in use would then wait for the scan of all before them,
and [those must go first](backlog.md). So objects in memory are one pass and the store a second, and only the last pass moves the bookmark.

Outcomes travel in runs that say which positions they cover. When a run is stored ahead of its object, the outcomes in memory
are stored with it, so "stored through here" is always true of the store alone.

## Messages of any size

An object, a delta in a Raft entry, a run of receipts, a set of holds and a verdict can each be giant, and the protocol cannot cut
them, since it does not look inside. So paging sits below all of them (`host/paging`). The sender keeps the bytes and announces
them, and the receiver asks for pages of 32 KiB in a window that goes by delay.

Whoever waits keeps asking, so the sender keeps one message for each receiver and topic. If several peers offer one object, it is taken from one.
The answer to a call that was passed on is not paged, since its client waits five seconds at most. The transport now takes up to 2 GiB, and logs an error beyond.

## Old origins

An object that has retired origins must come with proof that it has seen them, and that was the sender's whole `have`.

| Option | Verdict |
|---|---|
| Each object keeps the dots that it retired | No. It grows with the list's own past, which retiring exists to prevent |
| Send only what the asker's `have` lacks | No. An empty disk lacks it all, and a replay starts from an older `have` |
| **Fix `have` as a baseline, send it once, and name it by hash** | Chosen. Progress reports and rejoining use it too |

The list of 12 items then took 576 bytes before the 260 restarts, and 540 after.

## What failed

- The first listings named each row's vector together with what it had retired, which is more than a fetch of it brings. With
  "covers" as the test, such a catch-up never ended. The simulator showed it at once. Rows now keep the two apart.
- We first left a well source after 2 s of silence, and forgot the doubling at each page. On narrow links the replica went from
  peer to peer, and fetched one list from each: 10 of 150 seeds with a slow refill.
- Pages were bounded, but eight of them shared a frame, which arrives whole or not at all. Bulk frames are now one page long.
- Taking only one peer's copy of a long answer also hit answers that were long for another reason, and a fold, which must hear
  all four, never ended.
- A listing was kept alive only by overdue answers. At production size answers were prompt and the queue took minutes, so the
  server forgot the listing, and it began again twelve times in one refill. No smaller test showed it.
- Each live change of a busy list that had yet to be copied asked for that list again, and on a narrow link the answers
  crowded out the catch-up. Now one such question is out at a time.
- With 16 MiB of memory, a moving shard came at 55 lists a second, and five moves would have outlasted the test. The store's cache was
  split into parts of 32 KiB, too small for a full shard's indexes, so each list cost six reads and 120 kB. A part now has 2 MiB.
- The scrub shared the scans' queue, and went ahead of them. It has its own thread now.

## Measured

Single runs of real processes on one overloaded machine, so the times are rough. "Before" is from the reports of the faults.

| Case | Before | After |
|---|---|---|
| 40,000 changed lists over 2 Mbit/s | never | one catch-up, 7.6 MB |
| A list of 1.7 MB in use, over 2 Mbit/s | never | fetched once, 2.4 MB with all other traffic |
| 256 shards, from peers that scan 125 kB/s | a third after two minutes | 25 s, no catch-up abandoned |
| An empty disk gets two shards of 39,000 lists, over 8 Mbit/s, from disks of 2,000 reads a second, with 16 MiB of memory | not run | 193 s, and 61 MB for 47 MB of lists and outcomes |
| A list of 60 MB, and 80 MB of receipts, through a heal, a move, an empty disk and a backup | not run | 99 s in all |

The last two are `cargo test --release -p trellis --test end_to_end catching_up -- --ignored`.

## What it leaves

Most of this was [mended later](ending-every-catch-up.md).

- Each object costs about 150 bytes beside its own, in its listing and its answer. For lists of one or two items, that is more than the list.
- The source scans a shard to list it, and then reads each object again by itself. On a disk that is short of seeks, sending rows from the scan would be much quicker.
- A shard keeps 8,192 live changes behind a gap, which is half a minute of the peak. A catch-up that takes longer ends with a new
  gap, and another follows for what changed meanwhile. If even that one takes so long, as when every scan queues for a minute, the
  replica stays that far behind until the load or the queue falls.
- A giant Raft entry holds up its shard's other claims until a majority has it.
- The leader keeps eight times the usual entries for a seat that is catching up. A list that takes more than those while it is copied once is copied again.
- A catch-up that is cut short by a restart lists from the beginning, though it fetches only what it lacks.
- A Raft append that travels in pages is overtaken by shorter ones, which the follower then rejects. Appends are therefore put together only up to
  half a message, so that this takes a single giant entry. With many of those a shard can still fall behind; a follower that kept early appends would not.
