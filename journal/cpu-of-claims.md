# The CPU of a claim

## The problem

An ordered operation took 380 µs over five replicas on a quiet machine, and 540 on four cores of a busy one, with 115 allocations.
Raft, decoding and dispatch were over 60% of that. The aim was 100 µs. **It is missed by far:** the time fell by about a tenth, and the allocations to 65.

## What one claim causes

Counted from the code, for a coordinator that does not lead, and an entry that is confirmed.

| | Messages in | Log records | Visits to the list |
|---|---|---|---|
| Coordinator | 3 reports, 1 append, 3 acknowledgements | entry, commit, confirmation | request, 3 reports, decision, step, and a look after each |
| Leader | 1 offer, 4 answers to appends, 1 confirmation | the same | offer, step, and a look after each |
| Each of 3 witnesses | 1 poll, 1 append, 1 confirmation | the same | poll, step |

That is 22 messages and 15 records. A shard has about 20 claims a second, so nearly each message comes alone, finds its shard cold, and ends in a flush.
At 100 µs a message would have to cost 3 µs, beside 7 for each of the five steps. Before, they cost 13 and 18 (the quiet machine's total, shared out by the busy one's profile).

## What was changed

All of it keeps the frames and the records: 40 seeds kept their traces.

| Change | Why |
|---|---|
| No `Ready` (`raft/group/ready.rs`) | It copied each new entry, read each committed one back from the log only for us to drop it, and gave away its buffers |
| Proposals and appends without the library's messages (`raft/group/steady.rs`) | It built a message and a vector of entries for each follower. A test runs both ways side by side, through losses and elections |
| Confirmations are searched from the end | Each append made a binary search through all that the log keeps, with a cache miss at each step |
| A look at a list that only has claims skips the other waiters, and works out no timeout while its offers are young | Each of those read the peers' links or the shard's damage |
| A poll prefetches nothing of Raft, and other messages only the fields that they read | |

## What it gained

`scripts/profile work`, scale 0.02, quick builds, one run each on a busy machine. The rows that were not touched (step, read, edits) were 6 to 15% slower in the
second run though the gauge was the same, so the third column takes the step's row as the gauge. Allocations come from `--counts`.

| For a call of the mix | µs before | µs after | The same, by the step's row | Allocations before | After |
|---|---|---|---|---|---|
| Raft | 2.72 | 2.32 | 2.02 | 1.00 | 0.40 |
| Decoding, dispatch | 2.75 | 3.03 | 2.63 | 0.23 | 0.13 |
| Coordinator | 0.80 | 0.91 | 0.79 | 0.16 | 0.11 |
| Leader | 0.40 | 0.46 | 0.40 | 0.11 | 0.07 |
| Step | 2.06 | 2.37 | 2.06 | 0.37 | 0.34 |
| Witness | 0.14 | 0.18 | 0.16 | 0.03 | 0.02 |
| **All ordered** | **8.87** | **9.28** | **8.07** | **1.91** | **1.08** |

Only the Raft row's gain and the allocations are beyond the noise. The changes were not timed one by one, since each is below it. By the call trees, in µs as measured:
a follower's and a leader's `step_raft` went from 0.65 to 0.46, and a proposal from 0.24 to 0.14. Two later lines were not timed at all: a confirmation prefetches its entry's bytes, and
an empty tree of early appends is not entered.

**The wrong guess was that the library is the cost.** All of it was about a tenth of a claim. Nearly half of the allocations went, and the allocator's time hardly fell (1.09 µs to 1.08, or 0.94 by the step). Probably those that remain are the cold ones.
The rest is the first touch of some memory in each of 22 turns, and taking one reader away hands its miss to the next.

## A second try

A claim took 340 µs by then. Three sets of changes were built. **Only the smallest is kept, and the aim is still missed by far.**

| Set | What it does | Where |
|---|---|---|
| Less to touch | A list remembers that it is not among the untidy ones, which spares a step a search of a tree. An operation is decoded to see whether it is a checkout only if the list is large. Frames of the order lane begin with 1 KiB, not 4. The last outcome is prefetched | kept |
| Quiet messages | A poll, or a report that decides nothing, needs no flush and no look at the list. An acknowledgement of what is committed is dropped. A confirmed step waits for the flush, which prefetches its list | commit `53c7d5cc` |
| Owed answers | In a busy shard whose seats are all well, a follower answers its leader once for several tentative entries of other coordinators: up to 4 of the 22 messages. To Raft that is only a delay, so no format or rule changes | commit `6108112b`, with the others and switches |

`scripts/profile work --scale 0.03`, quick builds, on six cores of a busy machine. The second row divides the ordered work by that of reads and edits, to take out the machine's speed.

| | Before | Before | All three, without the frames and the prefetch | The same |
|---|---|---|---|---|
| µs for an ordered operation | 443 | 443 | 364 | 348 |
| Against reads and edits | 0.65 | 0.66 | 0.58 | 0.54 |

So together they gain 12 to 18% of a claim, or about 1 µs of a call. **No set was timed by itself:** the one run with the switches off was overloaded.
By the profile's functions, the kept set can gain about 0.2 µs of a call at most.

**Waits.** In the simulator, streams of claims with and without the last two sets had the same median, p99 and worst wait to within 2 ms: with no fault, a paused coordinator,
a paused leader, a stalled disk, 5% loss, and lost confirmations. With every `Acked` lost, the median rose from 152 to 157 ms.
On real processes both runs above had a p99 near 186 ms for their first minute, against 174 before. That was not traced. It may have been the slow placing of a new cluster's leaders,
since a later run, with leaders placed at once and all three sets, had 163.

**A wrong first version** put answers off in quiet shards too. That saves nothing, since the answer leaves alone at the next chores, and seven stories that wait for that answer went otherwise.

**Why two sets are not kept.** They change the simulator's traces, and some of the seeds 1,500 to 2,999 then failed. The first 1,500 had passed with the first version. Run these in commit `6108112b`:

- `trellis-sim --seed 2588`: an acknowledged edit is missing. Holes took it from all five logs and no store had it, and `excuse_edit` ran for it. So the excuse seems to fall short, and not the store.
- `trellis-sim --seed 2004`: while a seat moves, "a sound disk would refuse a word". It failed only before the branch's last rebase.
- `OFF=1 trellis-sim --seed 2626`, which has no owed answers: after leaps of the clocks and an accepted loss, a claim with a fresh id gets `id_expired` until the check gives up.

All are older faults that a new order of events has met: [the first](bugs/two-shown-copies-passed-for-safe.md) of the simulator, and [the second](bugs/corruption-in-a-left-shard-refused-a-vouch.md) and [the third](bugs/monotonic-leap-barred-new-ids.md) of the store. All three seeds pass without the two sets.

## Not built

- **Decoding only an entry's front.** Decoding is 4% of a claim, and mostly the first touch of bytes that the step then needs.
- **A pool of `Busy`.** Two are made for a claim, of 65 allocations.
- **A flush that is skipped.** A flush with nothing to do is about 3% of a claim in all.
- **Fewer messages,** which is the way to a large gain, and changes the protocol:
  - A confirmation to a witness could ride on the shard's next message (3 of 22). Sessions that move between regions would wait for it.
  - The commit's record could be left out when the confirmation's follows it (5 of 15 records). That is about one of the 188 bytes that a call logs.
- **A cheaper step.** A third of it is `agree`, which reads the delta twice and walks the list's rows to [compare](../crates/lattice/src/items/differing.rs) them. A sum of the unagreed rows' dots, kept with the list, would spare the walk.
