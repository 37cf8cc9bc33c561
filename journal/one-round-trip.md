# Claims in one round trip

## The problem

A claim that hears from every region cannot beat one round trip to the farthest: 150 ms. Gathering and then committing
takes two or three. The slowest 1% is what counts, so a shortcut must work for more than 99% of claims, from any region,
also for a shopper who adds an item and claims it at once, or claims several in a row.

## The options

| Design | p99 by arithmetic | p99 measured | Commit |
|---|---|---|---|
| The leader gathers, then commits | 430 ms | not built | |
| **Plain:** the asker starts the gather, replies go to the leader | 245–310 ms, by the leader's region | 330 ms | `a051e40`; it stays as B's fallback |
| **A:** a leader in the list's home region, gathering beside the commit | 270 ms | 227 ms | `cd214ca` |
| **B:** the gather doubles as a witness round (after CURP, NSDI 2019) | 150 ms | **163 ms** | `77bdeef`; kept |

The other two are each one commit on top of B's. They are merged into the history, but not into the tree.

## How we built A

- A list's home is the region whose seat comes first in its shard's election. The benchmark gives each household a name
  that hashes to a shard at home in its region, so about 19 claims in 20 are made from home.
- The leader proposes a tentative entry at once. When the reports are in, a second entry says "stands" or amends the
  delta. A new term lets the undecided stand. There are no holds, and a new leader has nothing to recall.
- Three things go beyond the sketch. An asker away from home sends its offer straight to the witnesses, so the gather runs
  during its trip to the leader. Followers act on "stands" before it is committed, since a new term would say the same.
  A list that has needed an amendment takes the plain path until it is quiet.

A passed 10,000 simulator seeds, every story unchanged, and the benchmark's checks. It was not model-checked: the model of
offers and the counters of holds, chains and recall are B's alone.

## What we measured

One machine of 32 cores, with the demo's delays between real processes. Each figure is the median of three runs, seeds 1
to 3, with the range in brackets; waits are in ms. No run had a violation. The runs are short and small, and have fewer
lists than their scale would give. At this load, CPU for each operation is mostly fixed costs, and does not tell the three
apart. [The report](reports/one-round-trip.json) has every run, and says which were disturbed.

    trellis bench scenarios/peak.toml --warm-up 5 --scale 0.05 --set lists.count=8000000 --duration 25

| Claims | Plain | A | B | B, `sync: session` |
|---|---|---|---|---|
| p50, west (floor 150) | 276 (274–276) | 159 (158–159) | 159 | 128 (128–129) |
| p50, central (floor 140) | 266 | 148 (147–148) | 148 (147–148) | 108 (108–109) |
| p50, north (floor 130) | 256 | 138 | 138 | 98 |
| p50, south (floor 120) | 245 | 128 (127–129) | 127 (127–128) | 108 (108–109) |
| p50, east (floor 150) | 276 | 159 (158–159) | 158 (158–159) | 148 |
| **p99** (target 188) | 330 | 227 (224–232) | 163 (162–164) | 160 |
| p99 of the worst 10 s (188) | 332 | 241 (228–244) | 164 (163–166) | 161 (161–162) |
| p99.9 (350) | 334 | 295 (295–297) | 274 (272–281) | 199 (166–207) |
| CPU for each operation, µs | 70 (67–73) | 69 (68–75) | 70 (69–77) | 70 (67–72) |
| Between regions, MB/s | 9.9 (9.9–10.0) | 9.9 | 11.7 | 11.2 |

The last column adds `--set mix.sync_session=true`. Its p50 over all regions is 126 ms. In one of B's runs, east's own p99
was 279 ms, from about 2,000 claims.

    trellis bench scenarios/hot-list.toml --warm-up 5 --scale 0.02 --set lists.count=10000000 --duration 56

| Claims | Plain | A | B |
|---|---|---|---|
| Hot list at 500 a second, p99 (target 400) | 281 (274–289) | 299 (295–342) | 274 (274–291) |
| At 5,000 a second, p99 | 623 (313–725) | 344 (328–358) | 684 (283–721) |
| Longest gap while its leader fails (1,200) | 545 (523–1,066) | 595 (543–1,044) | 539 (522–570) |
| Its shard's other lists during the flood, p99 | 317 (315–324) | 258 (245–299) | 209 (196–218) |
| Lists on the failed node are back to normal, s (2) | 1 (1–4) | 4 | 4 (1–4) |
| All other claims, p50 | 264 | 147 (146–159) | 146 (146–152) |
| All other claims, p99 | 367 (360–381) | 291 (291–311) | 326 (285–328) |
| CPU for each operation, µs | 315 (306–318) | 309 (293–321) | 310 (308–322) |

All three kept up with 5,000 claims a second, for the four seconds of that phase. In each run, 39 to 57 of the other
claims failed, in sessions whose edits were on the struck node, so their p99.9 and worst ten seconds are endless under all three.
Faults last only 4 s in so short a run, so a recovery of 4 s means "not before the repair", and misses the target.

    trellis bench scenarios/peak-failure.toml --warm-up 5 --scale 0.02 --set lists.count=10000000 --duration 60

| Claims | Plain | A | B |
|---|---|---|---|
| p99 while a node is down (target 350) | 324 (322–369) | 291 (291–303) | 158 (158–159) |
| p99 while a region is down (350) | 311 (311–313) | 283 (283–287) | 148 (147–150) |
| p99 while a node is paused on and off, its own clients included | 346 (344–371) | 360 (356–362) | 377 (369–383) |
| p99 of the worst 10 s (1,000) | 606 (582–664) | 520 (508–594) | 512 (494–561) |
| Whole run, p50 | 266 (266–268) | 146 (145–151) | 145 |
| Whole run, p99 | 459 (451–481) | 340 (334–346) | 375 (371–403) |
| Whole run, p99.9 | 860 (860–864) | 774 (762–778) | 737 (688–774) |
| Failed, `session_unreachable` aside (0) | 0 (0–1) | 0 | 0 |
| CPU for each operation, µs | 300 (290–302) | 284 (262–287) | 271 (255–284) |

## The choice

B. It alone meets the target for the slowest 1%, it stays at the floor while a node or a region is down, and it asks
nothing of a list's name. A is at the floor only for those at home, and only while the home's node lives.

## What surprised us

- **A is better than its arithmetic, and we had nearly not built it** on the strength of that arithmetic, which said it
  could not beat the plain path at p99. It does, by 100 ms. Its median is B's, in every region.
- **A is much the simpler.** Its `replica` crate is 590 lines shorter than B's, its first 10,000 seeds were clean, and it
  sends 15% less between regions. If p99 were not the number that matters most, we would have kept A.
- **B is not ahead everywhere.** Over the whole failure run A's p99 is 35 ms lower. At 5,000 claims a second on one list,
  B and the plain path were at 620 to 725 ms in two runs of three, and A never passed 360. We have not found out why.
- **A hot list gains nothing from either.** At 500 claims a second, all three are within 25 ms of each other.
- **A found a fault in B.** One story failed under A, and told 400 times it failed under B too, 26 times. An ailing leader's
  heartbeats made each rival forget its pre-votes before enough had come. All three measured commits have the fix, which left one failure in 400.

## What we changed in B

- **Four witnesses of five, named in the offer**, not all five. The offer names everyone who is well, so a healthy
  cluster still hears from all, and with a node or a region down claims stay at one round trip. Recovery takes every offer
  that no answering witness lacks; any two sets of four and any majority share a seat, so no two rivals pass.
- **Reports go to the leader as well as the asker.** The first plan had the asker confirm or withdraw, which makes a lost
  race cost 360 ms. With three more small messages the leader learns of a refusal itself, and the same reports are the
  plain path's gather. There is one flow of messages, not two.
- **A witness speaks only for what no other witness will.** An edit from a third region that has reached one witness and
  not the asker is that region's to report.
- **Offers chain**, also across askers, since every replica holds the one before. Two claims collide only if they are
  within a one-way delay of each other, in different regions.
- **A hot list stops bidding** while any of its asker's operations is on the plain path, and the leader batches them.

Where the leader sits turned out to matter little (a wrong guess: we had planned to keep all leaders central). So leaders
are spread evenly, and losing a region costs a fifth of them.

[Model checking](model-checking.md) and a reading of the code found six holes in the first version of these rules, one of
which could lose an answered claim.

