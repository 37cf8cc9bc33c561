# Pinning the rules that safety rests on

*5 January 2027*

## The problem

A review deleted twenty safety rules of `3d5162d`, one at a time. Eleven of the deletions left every story and 3,000
seeds green. Each of those rules matters only after six to ten particular events, which random faults seldom line up.
Stories could not say such a race either: they had only a clock (`wait 90; crash south; wait 810`), and the loss of
a whole lane.

## Options

| Option | For | Against |
|---|---|---|
| More seeds | no new code | 3,000 had found none of the eleven |
| Lean on the models | they have most of these rules as planted mistakes | they restate the rules, so deleting one from the code changes nothing there |
| Drive single replicas by hand, with made-up messages | exact | no client, so no proof that the rule matters; tied to every message's fields |
| **Let stories hold and deliver the real messages** | the real cluster, and a client that is told something | timers still run, so a story must fit inside them |

A message is stopped as it reaches its receiver, so one that is held outlives its sender. Heartbeats pass, so the
failure detector suspects nothing. That left no way to get an election at a chosen moment, since elections follow the
detector; so `Host::campaign` starts one. Raft's safety does not depend on when they happen.

Three parts were also cut loose and given unit tests, which cost milliseconds: whether a witness may hold
(`Holds::check`), what a rejoining replica adopts (`life/adoption.rs`), and the outbox's gate.

## The eleven

The last column is what a client was told with the rule deleted. To see it, the simulator's comparison of the replicas'
states was switched off, since that usually fails first.

| Rule | Planted mistake | Without it |
|---|---|---|
| Recovery goes by three of five | `recall-from-two` | two winners |
| `Recall` is answered only in its term | `recall-outside-the-term` | two winners |
| `Released` ends no later term's hold | `release-later-terms` | two winners |
| A leader frees only what Raft has recorded | `release-before-raft` | two winners |
| A child is held only on its unchanged parent | `hold-on-an-amended-parent`, `hold-without-the-parent` | the winner is told that he lost; two winners |
| Nothing builds on an inherited hold | `build-on-an-inherited-hold` | "won 1", where the record says 6 |
| Of rivals that old disks bring together, the one of later lives stays | `adopt-over-later-lives` | an answered claim is lost to its rival |
| Nothing is forgotten or folded until all have it, and what they made meanwhile is here | `collect-what-not-all-have`, `collect-before-what-the-reports-name` | removed eggs come back |
| A witness holds only once it has rejoined | `hold-before-rejoining` | redundant; a unit test pins it |
| A new leader drops an earlier life's answers | `keep-recalled-answers` | redundant; a story pins that it asks again |
| The store is not written ahead of the log | `store-before-the-sync` | no wrong answer found; a unit test pins it |

The last three stay. Each costs one line, and the arguments below lean on code elsewhere that may change. They are
arguments, not proofs, and assume one forgetful disk at a time.

**Holding before rejoining.** A witness holds only an offer that names it, under the very lives that it knows itself.
An asker names only seats that it knows to have rejoined in those lives, and forgets that whenever a seat's life or
tenant changes. A replica starts a new life before it reads any message, and within a life never ceases to be rejoined.
So no offer that passes the check of lives reaches a witness that has not rejoined.

**An earlier life's answer to `Recall`.** An answer says: "this is all that my seat holds, and it will hold nothing
more for earlier terms". The first half was true when a rejoined life said it. The second binds the next life too. The
leader counted that answer, and the votes before it, without knowing of the next life. So at least two other seats were
in the new term before they knew of that life. Any three peers that it rejoins through include one of them, and give it
that term.

**The store ahead of the log.** A checkpoint is a shard's whole state at one moment, and replay skips the log's records
from before it. So one that is written early only makes some state durable early, and nobody has been told of that
state, since frames and answers still wait for the log. The rule would matter for anything that the log has and a
checkpoint lacks. Edit ids were such a thing, until they moved into the objects. Even before that, a story written to
make an edit count twice did not, and we did not find out why.

Folding was rebuilt meanwhile, and its rule now lives in `order/stability.rs`. The line that the review deleted then
guarded only the retiring of ended lives, and is now `order/retiring.rs`. Our first story for it passed with the rule deleted,
since a replica that *lacks* the edit takes it away when it comes. The rule is for one that *has* the edit and has not agreed on it:
that one acknowledges an `only_seen` removal under a shortened token, and goes on showing the item (`retire-what-not-all-have`).

## Invariants in production

A node stops, with a message that begins `invariant:`, if its own state is broken:

| Invariant | Where |
|---|---|
| A witness backs one offer for each term and turn; an asker bids only for what it can hold | `order/witness.rs` |
| An object takes every turn, in order | `order/entry.rs` |
| A leader gives out turns without a gap | `order/lead.rs` |
| Recovery goes by a majority's holds | `order/recall.rs` |
| Only a leader proposes; no committed entry is replaced; term, vote and commit never go back; a replica has no say in Raft until it has rejoined | `order/group.rs` |
| A batch is on disk only after it was handed to the log | `host/outbox.rs` |

What a *peer* sends must never stop a node, or one defect would take down all five regions at once. Two things did:

- **A committed entry that skips a turn** stopped every replica, and again at each start, with all their other shards.
  Ignoring the entry would be worse: as leader, the replica would give the turn away a second time. Now the entry
  waits, only that object stops ordering here, and it is fetched from the peers (`entries_out_of_turn`).
- **The `raft` crate** stops on messages that no sound peer sends, such as an append after an entry of term 0. They are
  now rejected before it sees them (`messages_rejected`).

Either counter fails a simulated run, and raises an alert in production. `crates/sim/src/lies.rs` forges one byte of
real messages of ordering and rejoining in a busy cluster. With the checks that we had thought of in place, 4,000 such
runs found one more: a refusal whose hint overflowed inside the library.

Later we forged every kind of message, inside ordinary seeds with their moves, repairs and catch-ups. Of the first 7,600 runs, 121 stopped
a node, in six places. Each was an overflow on a peer's count, which stops only a build that checks for those. Two more hid behind
them. Heads with impossible counts are now rejected, and so is a snapshot of nothing; other sums saturate. In 8,000 runs after that,
one stopped a node in any build, and at every start: replay met a confirmed entry that skipped a turn. It now leaves that to Raft.
Of 5,200 more, on later code, one made a leader dispute its own list, empty it for a repair, and then find a held offer out of turn. The offer
now waits, and 3,600 runs after that stopped no node. This is a search and not a proof. It changes one byte of a message, so it finds no lie that takes two.

## Mutation testing

[The report](reports/mutants.md) has the runs and every survivor. What they showed that reading had not:

- Nothing tested the choice between rival holds on rejoining: 15 of its mutants survived, and all 5 of `Offer::outlasts`.
- Nothing noticed if holds were never released by a later term or by the leader. Every test ends with claims of its
  own, and those swept them up.
- Nothing noticed a leader that took the fast path only for a list's first turn.
- Seven more rules had no test. Each has a story now, with a wrong answer or a stale replica: `take-answers-to-earlier-lives`,
  `heard-through-a-child`, `trust-a-witness-of-other-lives`, `recover-orphans`, `repeat-as-if-all-were-heard`,
  `store-no-late-index`; or a stop: `recover-for-an-earlier-term`.
- Later runs found that nothing tested the bar on votes by itself, nor several smaller rules. They have stories too.
- `trellis check` did not hold the answer to a repeated claim to its `unheard`. It does now.

### The survivors that were left, and four more files

Six groups of survivors had neither a test nor an argument. None of those rules proved redundant, and all are pinned now. Then 311 mutants of
collecting, lookups and tenancy left 122 survivors. Most were in predicates over a replica's whole state, such as "has this old tenant handed
over?", where a story needs a dozen lines for each term of a conjunction. Making each a pure function would have moved the terms into
its caller's arguments, untested again. So `replica/src/rig.rs` makes one real replica without a cluster, and a test spoils one thing at a time.

Asking why a mutant survived found **two bugs in the protocol**. In both, a message did not say which tenancy it spoke of.

| The survivor | The bug | Its story's mistake |
|---|---|---|
| An heir takes promises from the wrong node | It also took them from the right node's *earlier* move, A to B to A to B, and stopped waiting for the true ones. With one old disk, two winners. The answer now repeats the question's tenancy | `take-promises-of-an-earlier-move` |
| A replica keeps an old tenant's progress when the map changes | It did keep it, if it had missed that tenant's map behind a cut. "I have no seat", said as a successor, then passed for "I have handed over", and claims missed an acknowledged edit with no region unheard. A node without a seat now says which tenancies it knows of | `drain-by-an-earlier-word` |

The second takes only a partition, a move and a crash, and 100,000 seeds had not shown it.

It also showed that **no story or seed demanded that anything is ever collected**: with `cut` always `None`, all passed. Only a test of real processes
would have noticed. A story now weighs a list after a hundred removals (`collect-nothing`).

## Wrong guesses

- A story that passes proves nothing until it has failed. Several of ours passed with their rule deleted, or failed for
  another reason: once the leader had already given out the next turn as well, and once a spontaneous election came
  before the story's own. Two never failed, and were thrown away.
- A story can lose its teeth later. When a little garbage came to be left alone, both stories of collecting went on passing
  with their rules deleted. Only `scripts/plant-mistakes` showed it, so it should be run after any change to the protocol.
- We expected a child's refusal to leave its parent first in line. The leader puts first whichever has nothing to wait for.
- Forging every message of a kind made `Lives` multiply without end, since each forgery is answered and each answer forged.
- The verb `elect` stood a second time if the first failed, in case it had met another election. No story needed that in 100 tellings each,
  and it could have hidden a fault. It stands once.
- A story of an outcome that has been dropped passed with its rule deleted, because a new cluster drops nothing in its first hour.
