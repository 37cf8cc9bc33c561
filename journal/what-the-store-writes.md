# What the store writes for an edit

## The problem

An edit of 94 bytes makes five stores write 3,600: 720 each, or 1.1 GB a second at the peak. The aim is 240 each, without a longer start.
**Nothing is built, and all of this is arithmetic** on earlier measurements.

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
