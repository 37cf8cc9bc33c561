# What the store writes for an edit

## The problem

An edit of 94 bytes makes five stores write 3,600: 720 each, or 1.1 GB a second at the peak. The aim is 240 each, without a longer start.
**That aim is missed.** The next two sections are arithmetic on earlier measurements, and the rest says what was built.

## Where the bytes come from

| At one replica | Bytes for an edit | From |
|---|---|---|
| Changed rows | about 230 | A row of 1,350 bytes is written whole, for about six edits. A list has 2.7 in 15 s, and 8 in 60 |
| Outcomes, bases, parity and padding | about 20 | One claim for 15 edits, and a page in 33 |
| Rewrites | about 470 | A store writes [2.9 times](steady-rewrites.md) what its checkpoints add. A rewrite copies all of a shard's lists, and under a tenth of those have changed |

The two multiply. Even with no rewrites at all, checkpoints would miss the aim.

## The options

| Option | Estimate | Cost |
|---|---|---|
| Checkpoints every 180 s, at 17 edits a row | 290 | A start replays over twice as much, so it is ruled out |
| Let garbage grow to the size of the rows | 500 | A third more disk. A roomy disk nearly gets that today |
| A young file for each shard, merged into the old one only with lists that have gone quiet | 440 | A second file in the catalog, and in every hole |
| Patch rows of any size, where only those of 16 KB are today | 290, if a patch takes 450 bytes | A read of the old row for each write. A cold load of a patched row needs a job |
| Patches, and the young file | 150 | Both |
| Compress blocks | Unknown | Ids and hashes do not shrink, and each cold load pays |

No one option reaches 240. Patches are the one to try first, since `patched_from_bytes` alone turns them on, and the size of a patch is the least certain figure here.
[Old ids](old-ids-beside-the-row.md) make the young file matter more: in a month-old store they are five times the rows, and every rewrite copies them.

## Using the room

At [the full size](fourth-peak.md) a store wrote 8 KB for each list of 0.9, on disks that were over half full. Garbage may take half of the room, but that bound was applied to each shard.
Shards take turns, so their mean is half of the loosest, and the pace began to hurry at half of that. Garbage took a seventh of the room.
Now the bound is on the sum, a shard may hold twice its share, and the pace hurries from two thirds of the bound. A roomy disk rests 60 times as long as it works, not 15, unless a purge or damage waits.

**These figures are modelled** (`store/pace.rs`), for 341 shards of 40 MB whose checkpoints add 20 MB a second.

| Room beside the rows, GB | Rewritten for each byte added: before, now | Most garbage, GB: before, now |
|---|---|---|
| 14, as in that run | 3.1, 1.6 | 2.0, 4.6 |
| 24 | 2.0, 0.9 | 3.4, 8.2 |
| 200 | 1.6, 0.65 | 4.6, 11.7 |

So a store writes about two fifths less. By that, the run's 4.7 KB for an edit would be 2.9. The price is disk: a busy store takes up to twice its rows, and its log is crowded sooner.
A quiet one takes hours to shrink again.

New objects had counted as garbage too, so a refill wrote about 2.5 times what it stored. A write now looks up each key's fingerprint.

Two minutes of the slice at scale 0.004 show no gain: 430 bytes for a call before, and 427 after. Its shards are an eighth of the size, and the run is probably too short for many rewrites.

## Patches for every row

The same run with `patched_from_bytes` at 256 wrote 342 bytes for a call, which is 1.4 KB for an edit in place of 1.7. That is a fifth less, where the arithmetic promised two thirds.
Each write would then read the old row, perhaps from the disk, and each cold load of a patched row would need a job. Not kept. The machine was too busy to tell the CPU.

Punching holes where merged runs lay would give a young file without a new format. By arithmetic it saves a third at the same garbage, but readers of an older manifest must be waited for. Not built.

## Filters for cold loads

At the full size, about 0.8 of the 1.9 µs that reading and decoding cost a call went on asking run after run for a key: two lookups in a shared cache and a binary search for each, all in cold memory.
Fewer rewrites mean more runs. So each young run of objects now has a Bloom filter in memory, of one word for five keys. Filters get an eighth of the store's memory. **The gain was not measured.**
