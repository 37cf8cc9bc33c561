# Simulating whole clusters

**The problem.** The protocol has many paths that only run when several things go wrong within one round trip.
Tests on real processes meet them rarely, and cannot meet one twice.

**The choice.** `crates/sim` runs the real hosts, mesh and log on one thread, on a seeded network, disk, store and clock.
Clients' histories go to `trellis-check`. From inside it adds: equal turns have equal agreed states; no term has two leaders; every request is answered once,
within five seconds; a connected, settled majority orders, and a minority refuses within a second; a healed cluster settles, converges
without the help of a claim, and falls silent with nothing pending; a calm one fails no request. One seed in 32 is run twice, and must give one trace.

    cargo run --release -p trellis-sim -- --seeds 10000          # 30 to 80 ms of one core for each, before its world was widened
    cargo run --release -p trellis-sim -- --seed 7 --messages

A seed means something only on the commit that ran it, so each bug is kept as a story (`tests/bugs`), not as a seed.
The store and the map were restated at first. [They are now the real ones](widening-the-simulator.md).

## The long runs

[Testing](../docs/testing.md) has the last one. The first run of 100,000 failed 14 seeds: eleven from bugs, and three from
mistakes of the simulator's own. Every later change to the protocol was followed by tens of thousands more.

**One clean run proves less than it seems.** The worst bug below, two outcomes for one turn, failed one seed in 100,000, after
over 200,000 had been run without showing it. It needs only a change of leader and a list that is not in memory. Duels on
cold lists were added for it, and still do not find it in 400 seeds. Only its story does. They did find the last bug in the table, again in one seed of
100,000. So there are probably more that are as rare.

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
| A minority believed a relay whose word was seconds old. A way round now counts only under 2 s | `unknown` where `no_majority` is promised | `a_minority_does_not_believe…` |
| A new leader read a list in, and met an offer before the committed entries that waited behind it, so it gave their turn away again | one id took two positions, 1 seed in 100,000 | `a_new_leader_does_not_give_away…` |
| A retry was acknowledged for a first copy that salvage then lost | an acknowledged edit absent | `a_retry_is_not_acknowledged…` (not run without its fix) |
| Late pre-votes were counted, and a candidate that could not win kept the better log from standing | a majority did not order | `a_candidate_that_needs…` |
| The fix for that made every loser wait the same longest time, so two kept splitting the votes | the same | none: no short story reached it |
| An ailing candidate was let through after 2 s, before the well ones' turn on long links | the same | none: no short story reached it |
| Collection waited for a follower that lacked nothing, on an idle shard | work pending for ever | `origins_are_retired_on_an_idle…` |
| A read ran out of time waiting for slow peers | `behind` without a token | `a_read_without_a_token…` |
| A task of an abandoned catch-up waited for a slow store, and then ticked its list off for the next catch-up | an entry that skips a turn, 1 seed in 100,000; in the story, an edit that never arrives | `a_catch_up_that_was_abandoned…` |

## Known, and not mended

- A link that drops frames while every heartbeat passes is not noticed. TCP makes that unlikely, so such faults are ended before progress is demanded.

## Where the simulator was wrong

Each correction was read by someone who had not written it. The first three excused more than they had to, and were narrowed.

- It gave a queue of up to fifteen moves 30 s in all. Each step of the map now has that long. A shard that is not moving still has 30 s.
- It held a node that the map had let go to a replica's promises. Its edits are owed only a merge in the end, which is still demanded,
  and only in the shard that let it go.
- It took a node that had erased a shard and got the seat back for the same replica. Until it is first settled, it goes by another name.
- Healed links stayed blocked behind packets that a lag still held.
- It excused a bare majority whenever the map changed. Now only a change of one of its own seats does.
- An answer's token had to name every dot of the request's. It may now leave out those agreed before a retirement that it includes.
- Stories assumed that the west leads. They now wait until it does.

## Can it fail?

`scripts/plant-mistakes` breaks one rule at a time; [testing](../docs/testing.md#can-the-checks-fail) has the results.

At first, four mistakes passed 1,000 seeds: deciding with three witnesses, never touching strays, voting in the term adopted on rejoining, and counting
holds from a witness's earlier life. The misses led to *duels*: nearly a third of the seeds have little but rival claims, brief faults, and frames that are
lost or held up while heartbeats pass, so that the fast path stays open. That caught the first. Random runs are weak on races that need three or four
exact moves, so the other three are told as stories (`tests/races.rs`). Those depend on timing: after a change to the protocol, run the script to see that they still bite.
