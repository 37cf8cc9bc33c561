# Mutation testing of ordering, rejoining, collecting and the outbox

`scripts/mutate` has `cargo-mutants` 27.1 make one small change at a time, and runs the replica's own tests, the stories
and some seeds. A *survivor* is a change that no test noticed. Tests of real processes were not run against mutants.

## The runs, on 4 and 5 January 2027

| | Commit | What | Tellings; seeds | Mutants | Did not build | Caught, or hung | Survived |
|---|---|---|---|---|---|---|---|
| 1 | `16426c2` | `outbox`, `lives`, `rejoin`; `order/`: `entry`, `holds`, `lead`, `offer`, `recall`, `witness` | 8; 60 | 616 | 50 | 362 | 204 |
| 2 | `e7bcfbb` | `adoption` | 8; 30 | 22 | 1 | 21 | 0 |
| 3 | `8fca872` | the first two thirds of `succession` | 8; 20 | 37 | 2 | 21 | 14 |
| 4 | `372a618` | again, the functions of run 1 that had been given tests | 2; 12 | 178 | 12 | 152 | 14 |
| 5 | `372a618` | `group`, `raft_log`; of `election`, who may vote and stand | 2; 12 | 260 | 6 | 195 | 59 |
| 6 | `372a618` | `ask` | 2; 12 | 161 | 15 | 108 | 38 |
| 7 | `dbe0fd2` | `tidy`, `stability`, `lookup`, `tenancy` | 2; 12 | 311 | 14 | 175 | 122 |
| 8 | `e6e59f8` | again, the functions that had been given tests; `retiring` | unit tests only | 201 | 5 | 178 | 18 |
| 9 | `199d4ec` | `give_up_lost_entries`, `lower_bar`, and six survivors of run 7 | unit tests only | 30 | 0 | 27 | 3 |

Run 1 came before any of the stories in `crates/sim/tests/rules` but one. Runs 3 to 6 left out the forged messages and
three slow stories, to save time. A mutant can also be caught by luck, when it shifts a story's timing.

Of run 7's 122 survivors, runs 8 and 9 caught 69. Another 7 were in code that has been rewritten, all of whose mutants run 8 caught.
The other 46 are accounted for below. Three of run 8's survivors are among those 122. Its others, and run 9's, faced no story or seed there:
run 7 had caught 7 of run 8's, 2 are in the guard around `has_heard_tenants`, which has a story, and 6 were not judged further (run 9's add one more).
Those drop a field of a struct, or concern a destroyed seat, which has a story.

**Not mutated:** `panel`, the timing of elections, the last third of `succession`, accessors in `group`, `next_look` and
`expects_step_among` in `ask`, and what any file gained after its run. That includes the piecing together of damaged logs
(`order/fragments.rs`), which has only planted mistakes.

## Survivors that safety rests on

**Pinned since.** Each is a planted mistake that a story catches, or has a unit test. Run 4 judged 78 of run 1's
survivors again, with the rest of their functions.

| Where | Mistake or test |
|---|---|
| `may_vote`, `may_lead`, and their use in `on_raft` | `vote-from-an-old-disk`, `lead-from-an-old-disk` |
| `Group::applied`; `propose_deferred` | a unit test; `propose-after-the-term` |
| `on_stale`, for a turn that is not taken | `release-an-untaken-turn` |
| `unseen_by`, for edits not yet salvaged | `report-no-unsalvaged-edit` |
| `obstacle`, for an id that expires after its offer | `expire-what-was-offered` |
| `awaits_promises`, `may_yet_inherit` | `rejoin-before-the-promises` |
| `on_committed`; the `unheard` of a repeat in `gathered` | `store-no-late-index`; `repeat-as-if-all-were-heard` |
| `settle`, trusting a disk that has the log and not the edits | `verify-by-the-log-alone` |
| `repeat`, `on_verdict`, answering without the list | every story now demands the list; these two were not judged again |
| `rejoin`, overwriting a vote | the invariant that a vote never changes within a term |
| `answer`, for an id that is reused | only `ids.rs`, on real processes |
| `has_heard_tenants` | `count-answers-from-before-a-move` |
| `propose` in `lead`, 3: an entry behind a retirement | `follow-an-untaken-retirement`. Its story catches two; the third only waits more often |
| `gathered`, 6: an id whose outcome may be dropped | `rerun-a-forgotten-id`; the rule is now `Head::may_have_forgotten`, with a unit test |
| `on_promises`, 5; `may_yet_inherit`, 3 | unit tests; `take-promises-of-an-earlier-move`, which was **a real bug** |
| `obstacle`, the room for a step | a unit test |
| `give_up_lost_entries` | unit tests |
| `is_drained`, `place`, `is_unannounced_heir`, `may_yet_be_handed_edits` | unit tests; `drain-by-an-earlier-word`, which was **a real bug** |
| `tick_departure`, `erased`, `begin_life` | unit tests |
| `judge_id`, on a copy whose source had dropped outcomes | a unit test |
| `report_of`, `absent_seats`, `advance_stability`, `is_accounted_for`, `cut` | unit tests; `collect-nothing` |
| `advance_retiring` | `retire-what-not-all-have`; the rule is now `order/retiring.rs`, with unit tests |

[The journal](../../journal/pinning-rules.md#the-survivors-that-were-left-and-four-more-files) tells of the two bugs.

**Covered by another rule.** [The journal](../../journal/pinning-rules.md) has the argument that the first two share.

| Where | Why no wrong answer follows |
|---|---|
| `on_rejoined` and `Standing::forget`, keeping the answer of a peer's earlier life | it was true when given, and given after that peer knew of this life |
| `on_rejoin`, answering before its own life is announced | the asker drops an answer that does not name the sender's life |
| `on_raft`, `TimeoutNow` below the bar | a leader sends it only to a follower that has its whole log |
| `Lives::restore` | the disk then looks old, which every start assumes |
| `outlasts`, at equal depths | one life cannot hold two such rivals for one turn |
| `tick_rejoin`, not waiting for the old tenant's edits | claims name the region as unheard until they have come |
| `is_moving`, 2, and its use: retiring in mid-move | until an heir has caught up, its reads fetch first or say `unverified`; and an origin may go on after its retirement |
| `judge_id`, one millisecond sooner | an id is called expired only by a barrier, which makes it so |
| 5 guards in `on_raft` and 1 in `on_rejoined` | they matter only against a peer that lies, and the forgeries were not run |

## Survivors that affect only speed or progress, or nothing

Judged by reading. Each changes when, how often or by which path something is done, and not what is answered.

| File | What they change |
|---|---|
| `outbox` | the size of frames, the 10 ms beat of live changes, and an empty entry in the queue. Watches are tested only on real processes |
| `holds`, `on_stale` | when a stale hold is asked about, and by whose word it ends |
| `lead` | when the desk looks again, its pace, how long it awaits a witness or a fetch, how soon Raft is told, how many tallies it keeps. A witness that is given up is named as unheard |
| `is_next_at_desk`, `bid`, `advance_asks` | whether the fast path is tried, and when an offer is made again |
| `recall` | how often a new leader asks, and how long it waits for a fourth answer. `holds_office` differs only between a message and the end of that iteration |
| `entry` | whether the leader's `Verdict` or Raft brings an answer; which edit ids an entry carried, when entries had them |
| `rejoin`, `lives` | how often peers are asked, waiting for four answers where three do (a story now forbids that), where probing a follower starts, and a vote in term 0. `vouch` was rewritten since |
| `election`, `on_raft` | pre-votes, which change no state |
| `group`, `raft_log` | batching, Raft's limits and hints, how much log is kept for a follower, spare capacity, and a comparison in `term` that an earlier arm makes moot |
| `obstacle` | how long a request waits before it is refused |
| `tidy`, 32; `stability`, 7 | whether and when the leader settles, collects or retires in an entry of its own, and how many marks wait to age. What an entry may drop is unchanged. A story now demands one such collection; these were not judged again |
| `tenancy`, 2 | whether a seat that is being left may lead, and whether an erased shard still ticks |
| everywhere | counters |
