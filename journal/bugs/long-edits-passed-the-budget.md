# Long edits took a node to 2.6 times its memory

A model found it while [listing what a node keeps in memory](queues-counted-long-changes-as-one.md). `memory-03` rewrites 160 KB of notes in each of 100 lists, on nodes of 256 MiB.

## Causes

With an allocator that counted, 668 MiB were about these:

| MiB | What |
|---|---|
| 130 | The cache. Overwritten text stays for a minute, and the floors that let a small node hold one full list are far above its share |
| 210 | Other live memory. Every shard could have a checkpoint waiting for the store, each a copy of its changed lists, and a catch-up's window counted bytes only on a full disk. These were not measured apart |
| 160 | mimalloc's pages of 4 MiB, one for each thread and each size from 84 to 512 KiB. Even refused requests filled them |
| 170 | The allocator's other slack |

## Fix

- Long edits are taken only as fast as the resident memory allows (`admission/headroom.rs`). Below half of the budget that is hardly a limit. From there the rate falls,
  and from three quarters each sender has only its own 2,048th of the budget a second. It never stops, since what fills a node may not leave. Peers' edits cannot be refused, but their origins hold the same lists.
- Checkpoints wait while others that are not yet stored take half of a worker's queue. A catch-up has as much in flight at most.
- mimalloc is built without those pages (`.cargo/config.toml`). At first `CFLAGS` in the environment replaced that setting; now the setting wins.

| One run each | Most memory, MiB | Edits taken in 30 s |
|---|---|---|
| Before | 668 | 1,895 |
| Only without the large pages | 508 | 1,941 |
| Only the first two | 206 | 241 |
| All | 199 | 559 |

At first that least rate was for all senders together. A model that tested the fix showed one household using it up for the others (`afterfix-40`).

At first any batch of 1 KiB was a long edit. A small node with a full cache is always over three quarters, so the benchmark could not load a million lists into nodes of 256 MiB, which `0a842926` could.
A batch now counts only if its edits have 64 bytes each (`a_batch_of_ordinary_items_needs_no_headroom_and_one_of_notes_does`).

Tighter books for each part were not tried. They would not see the allocator, which was half of it.

## Test

`memory-03`, `afterfix-40`, and `long_edits_slow_down_as_memory_fills_and_never_stop`.

## Cost

On a node that is over half full, a stream of edits of over 1 KiB, or 16 KiB for a household, can get `overloaded` (`list_memory`). The allocator's speed without large pages was not measured.
