# Rewriting the store at a steady pace

## The problem

Five machines each carried a node's share of the full peak, with 13 million lists. About every 90 seconds all of them wrote 320 to 440 MB/s for 10 to 30 s.
Claim p99 went from 180 ms to 250–300, and the busiest node shed calls. On average a store wrote seven times what its checkpoints added. There were two causes.

- **Checkpoints came in waves.** They are spread over 30 s, and a busy shard [put its own off](cpu-of-the-core.md) by exactly 60. So all shards were written within the same 30 s of each 90, for ever.
- **The thread that [paces rewrites](disk-stalls.md) had nothing to do.** Its leeway was gone unless the disk had room for the store twice over, and these disks were half full.
  So each checkpoint rewrote its own shard at full speed, while 15 GB lay unused.

## The options

**These figures are modelled**, for 1,024 shards of 11 MB that gain 25 MB/s together, and a disk that rewrites 400 MB/s and has 18 GB for garbage. The model's first row matches the real storms.

| MB/s, over 10 s | Mean | Most |
|---|---|---|
| As it was | 103 | 341 |
| A checkpoint is put off by 30 to 90 s, drawn each time | 101 | 127 |
| Garbage may take half of the room, and the pace follows the garbage of the whole store | 77 | 169 |
| **Both** | 72 | 86 |
| With only 8 GB for garbage: as it was; both | 103; 101 | 341; 127 |
| With 200 GB: as it was; both | 51; 56 | 107; 64 |

A fixed cap on the speed was not tried: too low a one ends in rewrites by the writers, and no one figure suits all disks.
The pace (`storage/src/store/pace.rs`) has no memory. It rests fifteen times as long as it works while garbage is low, and just as long as it works once the leeway is used up.

The price is room: a disk that is half full now holds about twice the garbage.

## Few shards on a node

A checkpoint was put off only below 8,192 records, to bound a start. At the full peak on 25 nodes a shard has more in 30 s, so none was ever put off.
The bound is now 8 million for a node, which 1,024 shards already had, and at most 32,768 for a shard. In the runs above a node wrote 12,000 objects a second when its checkpoints came every 70 s,
and 25,000 when they came every 25 s; but those were different nodes, at different points of a wave. Its start then reads up to three times as much log, at about 14 s of CPU for each GiB. Neither was measured on 25 nodes.

## Checkpoints that eviction begins

At a fifth of the peak, single seconds had an edit p99 of 30 to 130 ms. By samples, about three quarters of all checkpoints were begun by eviction, which did not ask the host's pace.
A full cache finds unwritten lists in every shard within a few turns. So all began together, and each then encoded 256 lists or more in the same tick.

| Option | Verdict |
|---|---|
| Smaller slices | Not built. A tick's work is the rate of writing times 25 ms, however it is split among the shards |
| Always wait for the pace | Not built. A catch-up changes lists faster than the pace has seen, and clients would be refused for memory |
| **Wait for the pace while the cache is less than a 32nd over its budget** | Chosen. That is about 20 s of cold loads at the peak, and an eighth of the slack before clients are refused |

Its gain was not measured by itself.
