# An accepted loss begins an epoch

## The problem

Trellis inferred a loss from counts that the loss itself had set back: turns and retirements. Each wrong answer got one more inference, and four were left.

| Wrong answer | Cause |
|---|---|
| Ann's removal took 15 milk that she never saw (`retest-60:HOW=join`) | A join keeps the greater number of a retirement, which hides a lost one |
| Ann won the milk, and then read "bob has milk", with no `session_lost` | A new lineage made her turn look old, or the list used that turn again. No test had shown this |
| A fast device's lost claim ran twice | Ids could be 90 minutes ahead, and a loss barred only earlier ones |
| A removal under a lost token got `behind` while a region was away | The replica had to ask every peer whether the retirement had survived |

etcd's restore can raise the revision, Kafka's consumers carry a leader epoch, and PostgreSQL begins a timeline. Each marks the break with one number.

## Tokens

A list's epoch is the time of its shard's last loss of unnamed turns, and its own lineage (`recovery/epochs.rs`). A token carries the earliest epoch in which it has seen a turn, so a join takes the minimum.
Under an earlier epoch, reads, new ordered operations and edits that take something get `session_lost` at once. Adds are taken and repeats get their outcomes, and both keep the old epoch.

[An earlier fix](bugs/token-from-a-lost-history.md) had turned this down, since it ends sessions that lost nothing. It does: they get one `session_lost`, as after a restore. That is an explicit refusal after an operator's word, and the alternative was wrong answers.

| Tried | Why it went |
|---|---|
| The epoch as one number, the sum of both parts | If a second loss takes the lineage, the sum can fall. It is a pair now, compared in order |
| The shard's part from the horizon of ids, which format 5 stores too | After a loss in format 5, finalising would have ended every session, since their tokens have no epoch. Now only a loss in format 6 raises either part, and no reader needs to know the format |
| Delete the skipped retirements and their checks, 123 lines | Format 5 needs them, and so does a loss that was accepted in it, for good. They also cover a replica that has heard the word and has yet to get the new lineage. They are in `recovery/lost_retirements.rs` |
| Count lineages | A second loss that takes every trace of the first uses its number again. A lineage is now a second of the clock, or one more than the last that is known |
| Date lineages by the minute, in the 24 bits that a turn had for them | Two losses within one minute shared a number. Dated lineages now have 30 bits, which last 33 years |
| Wait for the next minute | It would slow every acceptance |
| `behind` for a later epoch than the replica's | If a second loss has taken that epoch, it never ends. It is `session_lost` once every peer has answered, and each side knows that the other has the same record of losses. A peer that has just taken the word may answer before its record arrives |

**Left.** Two lineages share a number only if the clock shows the same second at both: a checkpoint, a claim, a second loss and its acceptance would have to fit in it, or the clocks fall back to just then.
The price is that a dated lineage has 2^34 turns, over a year of 500 a second on one list. It then counts on into the next, which ends its sessions once. Unit tests cross that boundary, and both ends of the range of dates.

## Ids

Take two histories. A fast device's claim won and was lost, and its repeat comes at the time in its id. Or a right device sends that id for the first time. Disks and request are alike, so only refusing both is right.
**The bar after a loss must equal the lead that ids may have.** [A bar of 90 minutes](bugs/fast-devices-lost-claim-ran-again.md) had been built and undone. Nobody had tried the other side of the equation: both are now 60 s.

The libraries already took the nodes' time for their ids, within 5 s. So only a caller's own id from a wrong clock is newly refused.

At first a day's lead was still allowed while the clocks were in doubt, which one wrong clock of five is enough for. That left the gap open. The limit is measured from the latest time that a majority allows, so it needs no such margin while most clocks are right. If most are slow, right ids get `invalid`, and the libraries follow the nodes.

| Not built | Why |
|---|---|
| Admit ids only by a time that no clock disputes | After most clocks are put right, one that stays slow would have every claim refused for a day |
| Bar up to the latest time that any node has believed | Clocks that were once a month ahead would close the list for a month |

[A later fix](review-of-losses.md#the-clocks-that-fell-back) bars just the times that the clocks have shown.
An operation can still run twice if its id was over a minute ahead, if it ran before finalising and the loss comes after that, but before the time in its id.

The first version barred the cluster's map too, which is a register in the same store. It then could not note the loss for a minute, and that note is what voids old folders. `members-16` and `runbook-07` showed it. Only nodes write the map, under ids of the present, so it is exempt.

`accept-loss` sleeps for the minute. To ask the nodes would end it sooner for a list whose damage is old, but a lineage may begin 12 s after the command has returned.

## What the tests cost

Cases that test the moments after an acceptance pass `--no-wait`, and wait only before they claim. `disks-13` and `disks-14` need a claim as the lineage begins, so they wait before the word. The waits use no CPU.
Stories that accept a loss have a lead of 1 s, and seeds have the real one.
