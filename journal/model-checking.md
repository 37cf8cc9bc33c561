# Model-checking the two shortcuts

## The problem

Two parts of the protocol are our own, and no library vouches for them: rejoining on a disk that may have forgotten, and
deciding in one round trip beside Raft. Their failures take ten to twenty particular steps, which seeds rarely hit.
`crates/model` restates both sets of rules for five seats, and `stateright` visits every state within small bounds.

    cargo test -p trellis-model                                # small bounds and every planted mistake; 44 s of CPU
    cargo run --release -p trellis-model -- mistake --traces   # the trace for each mistake
    cargo run --release -p trellis-model                       # all below: about an hour and a half of CPU

## What was found

All six came from reading the rules closely enough to restate them. The searches found nothing more once these were
fixed. The first four are kept as planted mistakes, which the model catches.

| What went wrong | The rule now | Kept as |
|---|---|---|
| A deposed leader fetches a turn that a later term decided, and answers an old `Stale` with `Released`. The witness drops the hold, the new leader dies before the commit, and an answered claim is lost. | `Released` names its term, and ends no later term's hold. | `ReleaseLaterTerms` |
| A link is committed without a slow witness, which then holds the link's child. The child's `Confirmed` takes the link with an empty `unheard`, though that witness never reported on it. | A child does not by itself vouch for its links. | `HeardThroughChild` |
| A seat holds a link for turn 2, Raft breaks that chain, and the seat holds a new offer for turn 2, which is decided. Its old disk brings the link back. A peer that restarts on a *good* disk adopts the link in place of the decided hold. | If only one witness lacks a replica's own hold, the rival must not come from an earlier chain (`Bid::depth`). | `AdoptOverLaterChain` |
| The same, with a disk that goes back and then forward again. From three answers the two rivals look exactly alike. | If they were offered under different lives, wait for the fourth answer. | `AdoptOverOtherLives` |
| With fewer than three founded peers, adoption went by too few answers to tell rivals apart. | It goes by the same answers as the bar. | not modelled |
| A replica that was away while a peer restarted hears "I have rejoined" before it knows that life, and on an idle shard never hears it again. Claims name a healthy region in `unheard`. | Progress is exchanged until the peer counts. | a story in `sim/tests/bugs` |

## What was searched

Each row is every state within its bounds, up to renumbering the seats. None breaks a promise. Times are from a
machine loaded to several times its cores, on one to four threads.

**Offers**: no turn has two outcomes, no answered outcome is lost, no id runs twice, the log skips no turn, and an asker
can hold what it bids for. Any offer, report, `Confirmed` or `Released` may be late or lost, and any asker may crash.
An old disk has any of the holds that its seat ever had, or none.

| Name | Offers | Turns | Terms | Old disks | Retried ids | States | Seconds |
|---|---|---|---|---|---|---|---|
| rivals-and-chains | 2 | 2 | 2 | 0 | yes | 6,406,886 | 27 |
| three-offers | 3 | 3 | 1 | 0 | no | 18,034,344 | 183 |
| three-terms | 2 | 1 | 3 | 0 | no | 7,051,348 | 77 |
| old-disk-chains | 2 | 2 | 1 | 1 | no | 3,618,777 | 21 |
| old-disk-three-terms | 1 | 1 | 3 | 1 | | 7,758,448 | 61 |
| old-disk-rivals | 2 | 1 | 2 | 1 | no | 144,779,463 | 714 |

**Rejoining**: no term has two leaders, no new leader lacks a committed entry, and no index commits twice. Each row
starts with a leader that has one entry to spread, and one seat forgets. A superseded tenant runs on.

| Name | Candidacies | How it forgets | In flight | Also | States | Seconds |
|---|---|---|---|---|---|---|
| two-candidates | 2 | old, empty, moved | nothing | | 3,855,466 | 55 |
| late-vote-old-disk | 2 | old | one vote or acknowledgement | | 9,018,129 | 168 |
| late-vote-successor | 2 | moved | one vote or acknowledgement | | 56,856,430 | 540 |
| anything-late | 1 | old, empty, moved | one message of any kind | | 8,536,424 | 110 |
| any-backup | 1 | old, from any moment | nothing | a second entry | 401,286 | 5 |
| second-restart | 1 | old | nothing | a restart on a good disk | 4,668,131 | 74 |

**Random walks** go further, and prove nothing. There were 500,000 for each of six bounds, 129 million steps in all, and
none broke a promise. The widest have 6 offers, 5 turns, 4 terms and 4 restarts of which 3 forget; and 5 candidacies,
3 messages in flight, 3 good restarts and 3 forgetful ones, one after another.

**Planted mistakes**: 40, each one rule left out (`offers/mistake.rs`, `rejoin/mistake.rs`), and all are caught. Walks
find 37 by themselves. The two adoption mistakes and `TakeAnswersToEarlierLives` are replayed from stories written by
hand. Seconds of walking did not find the two of these that we tried, and they lie outside the searched bounds, so a
flaw of that depth could still be hiding.

**Harmed disks** (`harm`) came later, with [the rules that stop a shard](bugs/held-claim-in-every-hole.md) when a majority may have lost a claim. It has one entry or one offer, no messages,
and every kind of disk: old, known to be old, holed, open-ended and empty, with founders, heirs, and words for heirs and their last tenants. Restarts have no limit.
It checks progress too: one fault never stops a shard, nor do two old or empty disks. After any two faults true words are enough, unless an heir has inherited a bar.

| Name | Harmed disks | Moves | States |
|---|---|---|---|
| entry | 3 | 1 | 4,031,243 |
| offer | 4 | 1 | 1,050,039 |

Both are clean, and so are walks with six harmed disks and two moves. All 21 planted mistakes are caught, five of them by stories.
Writing it showed [two ways to a second winner](bugs/signs-of-a-loss-were-dropped.md). It leaves out `accept-loss`, restores, a disk with two faults at once, and a follower that cast no vote.

## What was not

- **A chain, a change of leader and an old disk together**, and two restarts among offers, were only walked. So were
  two messages in flight during a rejoin. Searches of two old disks and of two late replies were given up after minutes.
- **The models compose by argument.** The one for offers takes Raft on trust from the other.
- **Progress.** Only safety is checked; the simulator demands progress. By design, a rejoined replica below its bar
  gives no vote, so if the best log dies just then, along with another, ordering waits for one of them.
- **Edits.** The gather, folds, stamps and the expiry of ids are the simulator's. The model counts no earlier link of a
  chain as heard; the replica does where every witness vouches for it (`Report::heard_after`).
- **Other numbers of seats**, founding a cluster, `vouch`, snapshots and partial appends.
- **Two forgetful disks at once did lose data** under the rules of that day, and a seat that moved was such a disk. Since then [a move forgets nothing](succession.md),
  and [the rule for rejoining](bugs/two-old-disks-forked-lists.md) has changed. The models now have two such disks, founding and `vouch`.

## What made it feasible

The first drafts took 12.9 million states for one offer and one old disk, and 7.9 million for two candidates only after
bounding candidacies instead of terms. What helped:

| Change | Effect |
|---|---|
| Reports as lasting facts, so no network and no asker in the state | lateness and loss come free |
| Elections without votes, turns known to anyone, finished offers forgotten (`offers/collapse.rs`) | 12.9 million to 0.5 million |
| Forgetting spent votes, answers and acknowledgements | 7.9 million to 3.9 million |
| Depth first | breadth first ran out of 15 GB on `old-disk-rivals`; depth first was at 2.3 GB near its end |
| Walks that each favour their own kinds of step | most mistakes fall in milliseconds, where breadth first took seconds or timed out |

Checking vote requests against the lives and checking the votes themselves each cover for the other: walks found
nothing with only one left out, so the planted mistake (`NoDigest`) leaves out both.
