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

## Long runs with holds and the first lattice

**Seeds 0 to 99,999 are clean** on `10cb848`: `cargo run --release -p trellis-sim -- --seeds 100000`, run in parts on 20 machines of 8 cores.
Each change to the store shifts the seeds. The two such runs before it, on the same day, failed 13 and 18 seeds. Those were mended, in the store or, for seven, in what the
simulator excuses, but bugs that rare are probably left. Of 49,200 fresh seeds, 23 failed on `861fd06`; their causes are among [the bugs since mended](bugs/README.md). These are the runs since:

| Commit | Seeds | Failed |
|---|---|---|
| `616c192` | 5,000 from 1,000,000 | 3 |
| `57ba3db` | 8,000 from 2,000,000 | 3 |
| Builds between that and `45ef75c` | 19,000 of the usual draw | 5 |
| The same | 10,700 with forced features, in 20 combinations | 8 |
| `4334fad` | 0 to 2,999 | 0 |
| `014b47f` | 0 to 2,999, and 240 with `overload` | 0 |
| `5b39d95` | 12,000 from 4,000,000 | 3: [a slow rejoin](bugs/rejoin-waited-out-an-old-round-trip.md), since fixed; [a large list](bugs/remove-in-a-hole-names-every-origin.md); and two harmed disks |
| `686590b` | 0 to 2,999, and 240 with `overload` | 0 |
| `c538134` | 50,000 from 5,000,000 | 3: [a false `session_lost`](bugs/session-lost-while-its-edit-was-in-a-claim.md) and [a gap in the simulator](bugs/simulator-missed-a-turn.md), both since fixed; and [a slow rejoin](bugs/flapped-link-yields-to-a-blocked-way-round.md) |
| `823a3cc` | 50,000 from 6,000,000 | 7: [a false `session_lost`](bugs/last-copy-at-a-next-tenant.md), since fixed; [a refused read](bugs/sound-disk-refused-a-read.md), and three waits after two harmed disks. By their symptoms alone, 6049152 is a fourth such wait, and 6013609 a slow rejoin behind narrow links |
| `e84ba31` | 10,000 from 8,000,000 | 2, which fail on `823a3cc` too: 8009402 waits after two harmed disks. In 8001341 all three replicas wait for `accept-loss` after holes in their logs, which is a known issue by its symptom alone |

Seven led to these fixes: [of a lost claim](bugs/accepted-loss-gave-up-logged-claims.md), [of an early `id_expired`](bugs/restart-passed-for-a-founding.md),
and [of four stalls](bugs/same-shards-lost-every-round.md). Six came from demands that were wrong: three [on `session_lost`](bugs/session-lost-while-its-edit-waits.md),
and three on the time to rejoin, which had not allowed for links that were still draining. These are left, so a change to the store may still draw a seed that fails:

| What fails | How often | Known so far |
|---|---|---|
| `behind`, but no token was sent | 1 of those 19,000 | [A known issue](bugs/old-disk-shows-what-a-set-replaced.md), with a story |
| A healthy cluster did not settle, beside an heir | `e58ce6f`, seed 31034 `--with operator,moves` | [A known issue](bugs/sound-newcomers-counted-as-harmed.md), with a story |
| A healthy cluster did not settle, after rot took an unacknowledged edit | `e58ce6f`, seed 31308 `--with operator,moves` | [A known issue](bugs/false-alarm-of-lost-edits.md), with a story |
| An accepted loss did not end | `e451f3f`, seed 12676 `--with log-holes` | [Fixed](bugs/repair-took-a-lost-edit-for-retired.md), with a unit test |
| A node did not rejoin three that count | `45ef75c`, seed 2600020 `--with overload,total-loss,log-holes` | Answers of 5 KB were still passing through a queue of 1,500 bytes when its 5 s ran out. It has no story |
| A healthy cluster did not settle | `bd9cc22`, seed 500177 `--with total-loss,holes` | An empty disk refilled steadily, but with tiny limits 42 lists took it the whole 30 s. It has no story, and 250 such seeds with `cold-lists` were clean on `45ef75c` |

`HISTORIES=500000 cargo test --release -p trellis-lattice` found [one bug](bugs/decrease-died-with-a-second-copy-of-a-set.md), after which 100,000 histories passed.
Those with old disks then found a history that the specification wrongly forbade. With that mended, 500,000 of them passed.
With the rules of `2ecac39`, so did 50,000 of each other kind, 2,000 with archived rows, and 8,000 cases of each property test of lists (`PROPTEST_CASES`).
With the compact tables of `86f9886`, the oracle passed 8,000 cases again. Some 380 random histories of 1,200 to 90,000 edits, with extreme amounts and numbers, gave the same bytes as the commit before it.
`long_promises.rs` does not pass 1,000 histories. In one [a repeat raises the quantity](bugs/repeated-add-forgives-a-decrease.md), and in one a late decrease takes too little, as in seven on `57ba3db`.
