# While a region was away, busy lists outgrew a node's memory and shut out every other list

Status: open in part. [A list in use is still in memory whole](#what-is-open).

## How it showed

With one region cut off, 110,000 edits to four lists of 24 items made a node refuse all other lists with `cache_full`. It then grew to
twice its budget. Its full cache also dropped its peers' changes and stopped its catch-ups, so acknowledged edits stayed on one disk.
Without any cut, one household's adds to one item took every node past its budget.

## Cause

1. No edit is forgotten while a replica is absent, and each edit of a much-edited item took about 1 KB of memory.
2. A list in constant use cannot be evicted, yet it counted towards the size at which the cache takes no other list.
3. A full cache dropped fetches and the answers of a repair, and began no catch-up, even if what filled it was waiting for just those.
4. Nothing limited how fast one list could grow.
5. At the heal, one long list on its way to the log exceeded a worker's limit of unsynced bytes, and all edits got `log_behind`.
6. The edits of an item that is decreased and never removed all stand, so none could be archived. Each took 860 to 950 bytes: 270 for
   its row, and the rest in some twenty tables of its tally. With `MIX=changes` a node reached 3,918 MiB of its 1,024.
7. The replicas' background comparison asked for each list's agreed quantities. That made a second tally of every item, on the worker's
   thread, and again after each collection. Other lists waited for seconds.
8. Nothing limited a backlog, and at a heal all workers copied their lists at once. The memory of those copies stayed with the jobs' threads.

## Fix

1. An item's spent edits are kept in their stored form, and left out of its tallies (`lattice/src/bag/archive.rs`). They are unpacked
   again when a row arrives that depends on them. The tally of the agreed edits is made only if somebody asks for it.
   So are its older adds, while no decrease of it stands. A checkpoint writes only an item's new edits anew, and copies the rest.
2. Objects of a MiB or more are kept apart, on a budget that all workers share (`replica/src/host/long_objects.rs`).
3. A full cache keeps 256 spare places for peers and 32 for clients. Any eviction frees one, so work goes on, and the cache stays bounded.
4. A list's edits get `overloaded` (`list_memory`) once those of the last minute take an eighth of the memory for objects, 37 MiB by
   default and never under 16. So do the largest, if all such lists together take half. Older edits do not count, so an absence refuses nothing.
   An edit counts as 128 bytes, or a KiB while it stands in a much-edited item. That also bounds the time that a collection takes.
5. Long records do not count towards that limit. They come in pages, which are held back instead (`host/outbox.rs`).
6. The same data is kept in less room, at about 200 bytes an edit. Older standing rows are packed in pages that open when they are read,
   and which copies share (`bag/pages.rs`). The tables take only the bytes that their numbers need (`bag/compact.rs`).
   No rule changed. Archiving all rows behind a proof was tried first, and thrashed on blind decreases.
7. The comparison leaves out the agreed quantities unless they are counted already (`Digest::without_counting`).
8. The long objects and one copy have a ceiling, 670 MiB by default. At it the largest lists get `overloaded`, and stay in memory, so that
   they can still be read and merged. Workers take turns with large copies when memory is short. Each job has a thread of its own.

## Test

`tests/cases/memory-01`, `memory-02` and `security-04`. `a_pile_counts_the_same_whatever_is_archived`,
`adds_take_little_memory_too_and_can_still_be_decreased_and_bought`,
`removed_edits_take_little_memory_and_still_count_once_and_as_seen`, `a_long_list_on_its_way_to_the_log_gets_no_edit_refused`, the tests of `long_objects.rs`, and the two stories
`a_cache_that_busy_lists_keep_full_…`. `an_item_that_is_decreased_and_never_removed_takes_little_memory`, `it_behaves_as_a_vector_whatever_the_numbers_are`,
`a_comparison_does_not_count_a_busy_lists_backlog_and_finds_no_contradiction_for_that`. The test of the cache's limits in `host/context.rs` now states the new ones.

## Cost

- One list takes about 4,900 edits a second at the default memory, on all its replicas together, and 600 if its few items are
  never removed, set or bought. Raise `memory_mib` for more.
- A backlog of over 65,536 edits is remembered up to 21 s longer, so that the shards do not all collect theirs at once.
- Writing out or collecting a long list must first unpack its archived edits.
- Counting a long item anew takes up to 1.4 times the processor time, and collecting it up to twice as much.
- A busy list that nobody claims has its quantities compared only once its edits pause.
- No stored format changed. A digest may leave out its agreed part, which is new in wire version 6.

## What is open

`FULL=1 tests/cases/memory-02-busy-lists-through-a-cut` sends four lists 500 edits a second each through a ten-minute cut. Its first runs
failed dozens of requests while the backlog was [merged](heal-held-up-other-lists.md) or [collected](collection-held-up-other-lists.md).
These are all the runs since. The machine had 30 cores, and a load of 75 to 200 from other work.

| Run | Failed, of 1.37 million edits and the neighbours' requests | Most memory, of 1,024 MiB | Alike after |
|---|---|---|---|
| Before pages had a limit of their own | 4 edits got `log_behind` at the heal | 468 | 91 s |
| After | 1 neighbour's claim timed out in the cut's first 30 s, at the highest load. Not traced | 529 | 94 s |
| After, with `WIPE=1` | none | 522 | 91 s |

In those runs the load ended 90 s after the heal, as the collection began. It now goes on through the collection. With removes that
passed once, in the short form `GAPS=1 WIPE=1 BACKLOG=1100000 CUT_SECONDS=20`, at 300 MiB, and once in full with `WIPE=1`, on `6a9036e`, at 427 MiB. These are all the runs with `MIX=changes`, at a load of 80 to 200 on 32 cores.

| Build | Failed | Most memory | Collected after |
|---|---|---|---|
| Before fix 6, without the collection | 39 edits | 3,918 | |
| With fix 6, stopped by hand | over 300 requests | over 1,540 | |
| With 7 and 8, while small lists still got a second tally | 19 edits and a neighbour's claim | 1,028 | over 420 s |
| With all, `GAPS=1 WIPE=1` | 10 edits, no neighbour's request | 1,019 | 235 s |
| `c001439`, plain, at a load of about 60 | none, of 1.54 million edits | 907 | about 150 s |

So **only the last of them passed**. The replicas were alike 90 to 92 s after the heal in each. In the one before, the ten edits waited for
the end of a collection job, which took 0.2 s of the processor and 4.4 s of the clock. No timed step of a worker took more of the processor.
The memory peaked while three lists were collected at once. The last run allowed only two at that size.
`CLAIMS=1` and `ROAM=1` have not been run with this mix. Each twin makes its item be counted anew, so `ROAM=1` may well meet `list_time`.

**A list in use is in memory whole**, at 75 to 330 bytes an edit, so a long enough absence ends in refusals. Each side of a cut stops at its
own ceiling, and a merge cannot refuse, so the heal can take a node past its budget. `known_issue_a_list_in_use_keeps_its_whole_backlog_in_memory`.

That was tried once with `memory_mib=256`, by 2.5 million edits to four lists in a cut. The nodes stayed under 200 MiB until the heal, and then took
up to 400. The four lists were refused for 100 s, until they were collected, and no neighbour's request failed. So the ceiling keeps a node
serving, but a hard limit of 256 MiB on the process would have killed it.

`remember_mib` is no true bound. It counts 32 bytes an edit on disk, and its default is far above any memory. Set low, it bounds the
items that are removed now and then, at about two and a half times its size. But nothing is folded for a replica that was given up, so
other items still grow, and that replica's edits may count twice. A true bound needs archives that stay in the store, with their
fingerprints and the index of names, and an edit that can wait for them. That was not built.

## On the new lattice

These are the first runs of `memory-02`, on the store of `b098edd` in the `quick` profile. The five nodes and their load shared four cores
of an overloaded machine with other cases, five at a time during the full run's heal and collection.

| Run | Edits | Failed | Most memory |
|---|---|---|---|
| As CI runs it: a cut of 70 s, with removes | 167,669 | none | 79 of 256 MiB |
| `FULL=1 MIX=changes` | 1,485,508 | one neighbour's claim got `unknown` | 738 of 1,024 MiB |

So the full run **missed its target**. Nothing failed in the cut or the merge, and the replicas were alike when first compared, 95 s after the heal.
The claim failed about 110 s after the heal, during the collection, when memory also peaked and neighbours waited up to 3.1 s.
The backlog was gone by 128 s. The failure is not traced: the collection or the lack of CPU may have caused it.

The next full run with `MIX=changes`, on about `feea24e0`, **passed**: 1,472,612 edits, no failed request, and at most 630 MiB. Neighbours waited 0.7 s at most, and the backlog was gone
112 s after the heal. It had the same four cores and the `quick` profile, but beside it ran only a build, which ended before the heal. That points to the lack of CPU, and does not prove it.

## Two more attempts at the heal

Three nodes had 256 MiB each. Both sides of a cut changed four items in each of 16 lists until they refused, after 1.2 million edits a side. No node passed 200 MiB until the heal, through which a few edits went on. One run each:

| | Most memory, MiB | Ten seconds later |
|---|---|---|
| As it is | 408 | 360 |
| A checkpoint's copies of long lists count among what waits for the store | 408 | 327 |
| Also, lists in use are evicted beyond the ceiling, and copies take turns from 1 MiB | 400 | 239 |

Neither was kept, since the peak is what kills a process, and an evicted list refuses reads too. The peak comes in the first two seconds, while the books show only 80 to 165 MiB of lists.
By reading, the rest is the lists as they were before the merge: a worker has allocated them, a job frees them, and the next job's thread cannot use that memory.

Giving each side only its seats' share of the ceiling would bound the sum. But a region that is cut off would then refuse edits five times sooner, so that was not built.
