# Old ids beside the row

## The problem

Every benchmark had loaded fresh lists. But a list [keeps 30 days of ids](remembering-ids.md), and kept them in its row. After 2,000 edits,
a list of 16 items had grown from 0.8 to 6.9 KB on disk, and from 1.5 to 17.9 KB in the cache. Its checkpoints took five times as long, and its cold reads twice.
Sessions prefer busy lists. By arithmetic, the 1.8 million lists in use at the peak average 6,800 ids: 98 GB in a region whose cache has 12 GiB.

Nearly no edit needs them. An id is collected a minute after it was made, and a new one is later than all of those.

## The options

| Option | Verdict |
|---|---|
| Append at each collection, where it sorted, scanned and reallocated all ids | Kept. It changes no bytes. Not timed |
| Keep the ids in memory as they are on disk | Not built. It halves the cache's share, where an eighth is needed |
| One watermark for the libraries' plain ids, as for a node's | Not built. It changes answers, and leaves the outboxes' ids, which are the large ones |
| Read the store inside `recall` | Not built. The worker would wait for the disk, and could not give up halfway through a merge |
| Ask before each `prepare`, `apply`, `merge`, `agree` and `collect`, and wait there | Not built. Those are over twenty places, and each would need its own way to wait |
| **One gate before every task, with a list of the harmless kinds** | Chosen. A task that fails it is parked as for a cold list, and all callers already allow for that |

## The design

`lattice/src/items/ids/spill.rs` splits and joins the ids, `replica/src/object/old_ids.rs` is the gate, and `replica/src/disk/id_blocks.rs` stores them.
A checkpoint spills once a list has 128 ids that are two minutes old. Only format 6 does, and only the store changes.

- **No fourth table.** The blocks lie among the outcomes, so holes, parity, scrubs and rewrites cover them. The repair of such a hole writes again each list whose block it may have held.
  The price: a hole in a run with blocks no longer ends by the expiry of its outcomes.
- **A missing id must not pass for a malformed change,** which would count as empty. So the lattice returns no error for it. It asserts, in every build, that it is shown no id below its boundary.
- **Digests cannot see a lost block.** The row has a hash of the ids. A list that finds it wrong starts from nothing, as if its row were lost, but keeps its unagreed edits as waiting changes, and its row [as a spare](spare-rows.md).
- **Ids expire by the day, so every list in use would load at midnight.** Rounding the cut's day would have changed answers. Instead a thin list notes the days,
  and replays them when it is next whole, at the latest after seven days and a part of one that differs by list. The ids then are exactly those of a list that never spilled.
- **A backup scans rows as of one moment, and reads blocks later.** So a replaced block is not deleted, but written once more with a time of expiry. That [filled disks](bugs/late-edits-filled-the-disk.md), and a backup now reads both from a snapshot.
- The first list of harmless tasks lacked the replicas' routine comparison. Every seed passed, but a story showed that it made each busy list whole once a minute.
- The hash is a sum, so a list that was whole only for a catch-up can tell that its blocks still hold, and writes none.

## Results

| A list of 16 items after 2,000 edits | Row | Cache |
|---|---|---|
| Before | 6.9 KB | 17.9 KB |
| Now (`field-21`) | 928 bytes | 2,176 |
| The same edits with no ids of their own | 896 | 1,992 |

Tiny limits spill at two ids. In 300 seeds, lists wrote 1,787 blocks and read their ids 1,988 times. `sim/tests/rules/old_ids.rs` has the stories.

## The aged slice

It has run only at scale 0.001, with an eighth of its past edits (`--set lists.past_edits=1e10 --warm-up 130 --duration 30`), once each, on a busy machine.

| | Fresh lists | Aged | Aged, storing again what is read with old ids |
|---|---|---|---|
| Cache for a list at the end, KB | 2.2 | 5.8 | 5.1 |
| Cold loads for 100 calls | 4.0 | 7.2 | 8.9 |
| Server CPU for a call, µs | 866 | 1,016 | 818 |

**Twice the cache is missed, and the CPU says nothing**, since fixed costs are nearly all of it at this size.
In the first minute there are about 200 cold loads for 100 calls. That comes from the loading, which is faster than collection: lists are stored with their removed rows, and take up to 150 KB each until those are collected.
Such lists were then stored while their ids were under two minutes old, and stayed whole unless they were edited. So would every list from before format 6.
A list that could spill is now written again when it is read. In the last column 899 did so at the run's last checkpoint, which is too late to show the whole gain.

## What is left

- Any fetch makes a list whole at both ends, though a delta or a difference needs no old id. A catch-up thus costs what it did.
- So does any task in a shard that has damage, edits to salvage or an accepted loss. The last is for good.
- Counters never spill, since they keep an id whole or not by how many they have. Nor do lists with over 512 KB of rows, or within 131,072 of the limits on ids.
- A list that has a waiter at every checkpoint does not spill. One with a late edit writes its later ids again.
- A backup now decodes every row, to tell whether it is thin.
- The ids still take the disk: about 320 GB in each region at Basketline's size. Each rewrite of a shard copies them, which adds to the writes below.
