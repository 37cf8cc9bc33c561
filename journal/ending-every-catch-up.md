# Making every catch-up end

*5 January 2027*

[Catching up in pages](catching-up.md) left ways in which a replica moved bytes and still never got level. Each is now a story in
`crates/sim/tests/catching_up.rs` that fails without its fix, or a unit test beside the type that fixes it.

## Long Raft entries

**The problem.** A connected majority did not order, in 3 of 100,000 seeds. A sender kept one paged message for each peer and topic, and all
of Raft was one topic. So one long entry was on its way at a time, the short appends behind it arrived first and were rejected, and the
leader started over. Meanwhile each new claim got an entry that repeated the same long delta: 240 were queued in one seed.

| Option | Verdict |
|---|---|
| The leader holds later appends back until the pages are taken | No. Each long entry would still cost two round trips by itself |
| Put all waiting entries into one paged message | No. The first commits only when the last has come |
| **A topic for each index, and a follower that keeps what overtakes** (`order/early_appends.rs`) | Chosen. To Raft it is only a delay |

A leader also proposes nothing more for an object until its entry with a long delta is applied.

One of the three seeds had another cause, though it was filed with these. A source that had stopped answering filled the host's window,
and the shard whose vote was needed waited behind it. Each source now has an eighth of a window of its own.

## A round that outlasts its buffer

**The problem.** A round closes a gap only as far as its source had come when it began. If more than 8,192 changes came meanwhile, the rest
were dropped, and there was a new gap. The same held for the 16,384 Raft entries that were kept for the replica.

| Option | Verdict |
|---|---|
| A larger buffer, or one that doubles | No. It is the load times the round, for every shard at once |
| Keep only the names of changed objects, and fetch those | No. A fetch costs several changes, so on a narrow link the rounds need not shrink |
| **Hand the oldest change to its object, as if it were live** (`spread/early.rs`) | Chosen. What is handed on is a range of numbers, and takes no room |

That is done only from the second round on. In the first, few objects could merge a change, and each would be read from the store for nothing.
Entries cannot be applied out of order, so there each round is allowed twice what the last one needed (`order/log_allowance.rs`).

## Histories

A history moved one run in each round trip. We weighed several runs in flight at once, but a run must be stored before the next counts, and
four peers may each be answering. So a run is twice as long as the last, from 1 MiB up to 4 MiB, and paging keeps its pages in flight together.
Reading, sending and storing one history still take turns. The simulator no longer gives small pages more time to recover.

## Bytes

We blamed 150 bytes beside each object for the refill of short lists, which moved twice their size or more, and meant to send objects with their listing.
Counting by kind of message showed 80 bytes an object, and 670 kB of Raft entries, whose effect the copy had already brought.
A follower now says where its copy will stand, and the leader puts its snapshot there. Lists of two items now move 1.3 times their bytes, heartbeats
included, and the smallest possible (one item, 63 bytes) 1.9 times. Objects are still fetched apart from their listing.

After 260 restarts the refill of 300 old lists moved 780 kB, where a new cluster's moved 240 kB. Now it is 380 to 393 kB against 225 to 253,
in five runs on real processes. The parts are from single runs:

| Part | Before | After | By |
|---|---|---|---|
| 16 lists that each of the 260 incarnations had edited | 310 kB | 110 kB | Rows written against a row of the same replica; no second copy of the version vector |
| Raft entries | 117 kB | none | The snapshot's place; no retirement until every seat is filled and has been calm |
| Questions about retiring | 66 kB | none | The same |
| Baselines | 77 kB | 38 kB | None is told again while it is on its way |

Compressing long objects would have been less work. But the tests of giant lists are made of padding, and would have stopped testing pages.

## What failed

- **The scrub took 70% of a slow disk**, since its rest was capped at 15 s. And each list's one outcome was read by a scan, of 25 kB on average.
  A refill of two full shards took over 430 s and changed its source. With both mended it took 226 s.
- A later run left its sources six times. A source read a whole window of lists in one job, and 350 ms in one job counts as a stalled disk. That is our
  reading of the code, since the run kept no trace of who ailed. A job now reads eight.
- A receiver dropped a paged message whose next page was a minute late, and began again for ever. Now only a sender out of reach is given up.
- A catch-up now logs its bookmark, so a restart does not undo it. Our first version **lost a list**: objects before the bookmark were never read in
  again, and the replica's own listings skip the store when they know of nothing newer there. The digests found it in a simulated run, and no story had.
- The bookmark moves only in a listing's last pass, so a restart during the first of two began the listing again. With 12,000 lists in the
  sources' memory, 0.4 Mbit/s and a kill every 8 s, each life fetched fewer lists, and from the sixteenth on none. A catch-up that a restart has
  cut short now asks for everything in one pass, and gives up having the lists in use first.
- A checkpoint ended the log record that held the bookmark, and the next was up to a second away. It is now logged again with each checkpoint.

## A refill that ended too soon

In seed 34282 of `fec6b60` a refilled node showed a list as untouched. That looked like a lost list, but a peer had it whole. There were two causes, and
mending either mends the seed.

- The list had no edits, and its one claim was decided in one round trip and not yet in the log. A listing goes by edits and log indexes, and left it out.
- The refill ended at the index at which it had begun, four seconds earlier. It now also needs what the leader last reported, if there is one.

## What it leaves

- A restart in the middle of one long history, or of one long list, begins that one again.
- A giant Raft entry holds up its shard's other claims until a majority has it.
- The source scans a shard to list it, and then reads each object again by itself. On a disk that is short of seeks, that sets the pace.
