# Merging a backlog without starving claims

**The problem.** A region that was cut off for ten minutes comes back with 36 million edits, and has missed 144 million.
The catch-up already moved lists and not edits, each list once, in a window that shrinks when fetches queue. Yet the first run
of `scenarios/backlog.toml` slowed the other regions' claims 1.8 times and everyone's edits 6.4 times. The targets are 1.25 and 2.

The runs in the first table are single ones: a sixth of the peak, on five machines, with a cut of 120 s.

| | Claims, worst ten seconds | Edits | All alike after |
|---|---|---|---|
| As it was | 1.83× | 6.43× | 17 s |
| Lists that the *peer* has edited go first | 2.70× | 3.33× | 19 s |

**What was wrong.**

- *A claim trips over an edit that its asker lacks*, and then takes a second round trip. That can happen only on a list that is
  used on both sides of the cut, about 3% of them. That is few lists, but it is all of the slowest 1%. So lists that are edited
  *here* are now fetched first. Our first try asked whether the peer's copy was in use, which is true of nearly all.
- *The healed region took its fifth of the leaders back at once*, and each handover delays the claims that meet it. That is now
  spread over 150 s.
- *Listing and fetching made long turns.* A peer now lists 16,000 lists a tick at most, and a turn starts 128 fetches.
- *Raft sent the absent seat all its entries*, on the claims' lane, for lists that would be fetched anyway. None are kept now
  for a seat that has been gone for 15 s.

With these, a scaled run (0.02, a cut of 222 s, one machine) met the targets: claims 1.11×, edits 1.28×, alike after 10 s
([report](reports/backlog-scaled.json)), though a later one like it gave 1.86×. At full size it did not:

| Full size, 35 machines | Claims | Edits | First claim in the healed region | All alike after |
|---|---|---|---|---|
| [`f801d11`](reports/backlog-full-size-first.json) | 1.76× | 3.2× | 1.0 s | 110 s |
| [`851c38e`](reports/backlog-full-size-second.json) | 2.31× | failed for 30 s | 1.0 s | 65 s |

The second of the heal is the worst, at 550 ms; then come 20 s at 200 to 350.

Both runs have a flaw. In the first, we left five generators of an earlier attempt running on the lists of half of the others,
and the ledger rightly objected 30 million times; the other half objected to nothing. In the second, which had no violation,
the healed region's disks filled up a minute into the merge, and it refused edits until the log could be trimmed. They had 8 GiB
and were 70% full before. **A merge writes what it fetches twice, to the log and to the store, so keep disks under half full.**

## The wrong guess, and the two real causes

We put those 20 s down to the shared lists, and were about to tune their order further. Then we counted, second by second, why
claims left the fast path. In west it was 5 claims of 720 in the worst second, and none or one after that. The slow ones were *on* it.

- *The heal's first second.* Heartbeats are heard two or three round trips before the claims' lane has a connection again. The
  healed region was named as a witness at once, so every claim in the world waited for that dial. Now a peer that returns is
  probed by that lane, and is a witness once the probe is back (`order/panel.rs`).
- *The rest.* Every claim waits for the healed node, and that node was merging. The answers to a window of fetches arrive
  in a clump of a megabyte, which made one turn of its loop last 10 to 45 ms, twenty times a second. We had limited how many fetches a turn
  *starts*, which does not keep their answers apart. Now bulk frames queue in the worker, and each turn takes 0.6 ms of them
  (`node/src/worker/lanes.rs`). The window sees that queue and shrinks by itself.

| Scale 0.12 on five machines, one run each ([report](reports/merge-in-turn.json)) | Claims | Edits | Healed region's claims, p99 | All alike after |
|---|---|---|---|---|
| As it was (a cut of 200 s; the others 150) | 1.85× | 12.5× | 218 ms | 13 s |
| A returning witness is probed first | 1.27× | 6.6× | 322 ms | 12 s |
| And a slice of each turn (**kept**) | 1.04× | 1.47× | 164 ms | 13 s |

At full size, on 40 machines, claims then held 1.16× and edits 1.20×, and all were alike after 27 s
([`f5fb7d8`](reports/backlog-full-size.json)). The heal's own second is still slow, at 530 ms. We believe that is the fifth
of the shards whose leader changed in the cut, where the returning witness cannot hold an offer until it learns the new term.
Two more seconds, just after the merge, were as slow, and we did not find out why.

**Not built: leaving the healed region out of claims until it has merged.** It would have hidden both causes, and `unheard` would
have said so. But the region answers in time, and a claim that could see its edits should.

Narrow links were another matter: see [jammed-lanes](jammed-lanes.md).
