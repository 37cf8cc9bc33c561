# Simulating whole clusters

**The problem.** The protocol has many paths that only run when several things go wrong within one round trip.
Tests on real processes meet them rarely, and cannot meet one twice.

**The choice.** `crates/sim` runs the real hosts, mesh and log on one thread, on a seeded network, disk, store and clock.
Clients' histories go to `trellis-check`. From inside it adds: equal turns have equal agreed states; every request is answered once,
within five seconds; a connected, settled majority orders, and a minority refuses within a second; a healed cluster settles, converges
without the help of a claim, and falls silent with nothing pending; a calm one fails no request. One seed in 32 is run twice, and must give one trace.

    cargo run --release -p trellis-sim -- --seeds 10000          # 30 to 80 ms of one core for each
    cargo run --release -p trellis-sim -- --seed 7 --messages

A seed means something only on the commit that ran it, so each bug is kept as a story (`tests/bugs.rs`), not as a seed.
Not simulated: threads, sockets, the real object store, passing requests on, and `crates/map` (the simulator's operator moves seats by `Tenant`'s rules).

## The last long run

**100,000 clean seeds have not been reached.** A run of 100,000 failed 14: eleven from bugs in the table below, and three from mistakes of the simulator's own.
With those mended, seeds 0 to 59,999 were run again, and 1 failed: see "Known, and not mended". That run had 30,586,101 answers, 1,386,745 faults drawn,
and 746,115 starts of a node. Every path that the replicas count was taken; the rarest, `unsalvageable_edits`, 271 times.

## Bugs found

Each story was run without its fix and failed, except where noted.

| What was wrong | How it showed | Test |
|---|---|---|
| After damage to the log, all that later runs wrote was salvaged too, so a node forgot again at every start | two agreed states at one turn | storage: `what_is_written_after_damage_is_replayed…` (the old log's test demanded the opposite) |
| A salvaged edit that built on a destroyed one was made again under a new dot: it escaped removals, and a set wiped what it had never seen | lost and resurrected edits, 8 seeds in 100,000 | `an_edit_from_behind_damage…` |
| A salvaged edit was given up while the turn that it built on was only held by the peers; the next start brought it back | a power loss at rest changed a counter, 1 seed in 20,000 | `an_edit_from_behind_damage_waits…` |
| A claim counted a region as heard while its last tenant still had edits | `unheard` empty, an edit missed | `a_region_is_unheard_while…` |
| A new tenant acknowledged edits before anyone knew of it | the same | `a_new_tenant_takes_no_edit…` |
| `sync: all` went ahead on answers from before a predecessor had handed over | the same | none: no short story reached it |
| A new tenant with no copy and no peer showed an empty list | an acknowledged edit absent | `a_new_tenant_without_a_copy…` (not run without its fix) |
| A link that is slow one way made a right clock look wrong | stamps against real time | mesh: `a_right_clock_is_left_alone…` (not run without its fix) |
| A leader with a full disk dropped every answer, and its prodding broke up every election | a majority did not order | `a_leader_with_a_full_disk…` |
| A peer seconds away counted as well | the same | `a_leader_behind_crawling_links…` |
| Loss towards a leader showed only at the leader | the same | `a_leader_that_misses_half…` |
| A leader whose store had stalled wrote nothing, so no slow sync gave it away | the same | `a_leader_whose_store_stalls…` |
| A snapshot was taken from an ailing peer while a well one had it | the same | none; the seed was replayed with the fix |
| An election's wait, reckoned while links crawled, outlived the fault | a healed cluster did not order | none; the seed was replayed with the fix |
| A successor that had first heard its peers before they rejoined never copied the shard | a move never ended | `a_successor_that_first_heard…` |
| A pile that was removed stayed on the list to be folded | work pending for ever | `a_pile_that_is_removed…` |
| A dozing shard did not expire requests that waited for the store | a wait over five seconds | `a_request_that_waits_for_a_stalled_store…` |
| A handover recovered offers that the old leader would have refuted, and gave up on verdicts that Raft was about to bring | `unknown` and `unheard` in a calm run | `a_handover_under_load…` |
| A fetch carried an asker past its own step | `unknown` in a calm run | `a_fetch_does_not_carry…` |
| An offer taken by way of the next one in its chain named every region unheard | `unheard` in a calm run | `a_claim_that_is_taken_by_way…` |

## Known, and not mended

- A minority whose own link crawls (over a second each way) hears late that its relay has lost the others. Three seconds after a cut it may still
  offer a claim, and answer `unknown` where `no_majority` is promised.
- A link that drops frames while every heartbeat passes is not noticed. TCP makes that unlikely, so such faults are ended before progress is demanded.

## Where the simulator was wrong

- It gave a queue of up to fifteen moves 30 s in all. Each step of the map now has that long.
- It held a node that the map had let go to a replica's promises. Such a node's edits are owed only a merge in the end, which is still demanded.
- It took a node that had erased a shard and got the seat back for the same replica. Until it is settled, its answers count as those of an unknown one.
- Healed links stayed blocked behind packets that a lag still held.

## Can it fail?

Mistakes were planted in a copy, one at a time, and 1,000 seeds run on each, before the duels were added.

| Mistake | Seeds that failed | Mostly caught by |
|---|---|---|
| Answer before the sync | 53 | the history; a counter's books |
| Send frames before the sync | 52 | the same |
| Keep the origin across restarts | 132 | the history |
| Vote from an old disk | 6 | two agreed states |
| Adopt no holds on rejoining | 9 | an entry that skips a turn |
| Recall nothing as a new leader | 53 | two agreed states; a skipped turn |
| Skip the gather | 430 | the history |
| Forget ids once they are in the store | 569 | the history |
| Ignore a read's token | 578 | a token that went back |
| Drop changes without catching up | 656 | replicas that did not converge |
| Ignore the digest of lives | 28 | only as replicas that never fall silent |
| Decide with three witnesses | 0 | |
| Never touch strays | 0 | |
| Vote in the term adopted on rejoining | 0 | |
| Count holds from a witness's earlier life | 0 | |

The misses led to *duels*: nearly a third of the seeds now have little but rival claims, brief faults, and frames that are lost or held up while heartbeats
pass, so that the fast path stays open. With them, three witnesses fail 4 seeds in 600. The last three mistakes still pass 600 seeds:
random runs are weak on races that need three or four exact moves, and `crates/model` is the better tool for those.
