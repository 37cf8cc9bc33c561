# What an entry carries is what is agreed

## The problem

Of 40,000 seeds on `3192f28e`, 13 failed. Two were wrong answers, and both had one cause: **a version vector was trusted as proof
of contents.** [Own harm and others'](own-harm-and-others.md) has the rest. A seed draws another run after any change, so these reproduce only on that commit.

| Seed | What showed | Faults needed |
|---|---|---|
| 150013968 | Two replicas agreed on quantities of 31,103,504 and 16,285,410 | All five stores lost, then `accept-loss`. The story needs two holes and a disk that is swapped twice |
| 150037858 | A checkout was decided without its session's acknowledged edits, with no `session_lost` | One disk swapped twice during a catch-up |

## The fork

Every replica makes an origin's shadows under one name. One made the numbers 9 to 20 and another only 20, so equal vectors stood for different rows.
An entry carries its rows, but a replica skipped those whose dots it had seen, and agreed on its own.

That gives two winners, since each coordinator answers by its own count. Ann wins at a replica that has the item, while the others record `absent`.
After the next add, Bob wins at one of those. The background comparison would have found it, in an estimated half a day at 40 million lists,
and would then have revoked a `won` that had been told.

| Option | Verdict |
|---|---|
| **The entry's rows replace the replica's if they differ** | Chosen. No bytes and no round trip. It ends every fork in which replicas hold different dots under one vector |
| **Seats make shadows in turn, and wait for turns that are logged** | Chosen too. It cures the seed alone, but only narrows the race. It is all that format 5 has |
| Make shadows only in entries | Not built. A shard that cannot order could not save its edits |
| Send the verdict with `Confirmed`, and let a follower take it | Reasoned only. It would also cover two counts of the same rows, but not a coordinator that dies after its answer, nor final entries |
| A digest of claims and counts in each entry | Reasoned only. It starts a repair at the next claim, after the second winner |

A replica sums a hash of the dots that are due on both sides. It compares no contents, since a row's marks depend on when it came.

**The first version repaired always, and in silence.** That was wrong twice. Of two replicas with the same rows, one of an older build would have kept them,
and decided otherwise than its neighbour. So the entry chooses (`Flags::is_of_format_6`). And a difference means that some replica has shown edits which
are now gone, so it is counted (`entries_differed`) and logged, in any format. The simulator demands a count of zero from every run that has made no shadow.

**It also missed a way round the entry.** A replica that is turns behind is sent only what its vector lacks, and agreed on its own rows with that. One whose vector has a shadow now gets the whole object.

**Writing the story found a loss.** A replica made its shadows on a peer's answer that it had nothing. The peer had since restarted on its real disk, with an earlier edit.
The later shadow's number covered that, and it was never saved. A replica now asks again after it has learnt of any restart.

## The edit that a run skipped

If that disk returned after the shadows were made, its edit still stayed lost. A vector cannot have a gap, so the later shadow's number covered it. Two things were needed: a dot for it, and a way to know that it had not been saved.

| Its dot | Verdict |
|---|---|
| Its own | Its lost predecessor would pass for merged. That only moves the hole |
| A fresh one, as a client's repeat has | The first plan, and only reasoned. It escapes the removals and decreases that saw it and do not name it. Those are the rule here: its node's later edits need no token |
| An origin for each such edit | A hole of a thousand edits would leave a thousand origins in the list's vector |
| **Another run of shadows** | Chosen. Whoever saw the dot has seen it, and whoever saw only the first run has not |

This entry used to say that origins have no spare bit for a second run. They need none. A run flips some of three random bits, and the rules ask only whether one origin stands for another, never which one a shadow came from.
Two incarnations of a node are then told apart by 44 bits in place of 47. A long pile's tally used to file each span twice, once for its shadows. It now looks them up when a shadow comes, so eight runs cost nothing until then.

| Was it saved? | Used |
|---|---|
| The list has its row, lists its id, or has forgotten no id of that age | First. It needs no record |
| The record of losses has the numbers that each run has skipped, about 35 bytes for each gap | Once the list has collected. Ids that nodes made leave only a watermark, so a skipped add looks just like one that was saved and bought |
| Neither: the run is from before format 6, or two replicas made it in two ways | The edit is merged as a possible repeat, which disputes its item |

`trellis import` had the same hole, since a folder's own shadows passed for merged. Those of the same history now take this path too.

**What is left.** There are eight runs. The ninth disk in a row that returns with edits earlier than all the others' loses them, and that loss is reported.
A skip is noted in memory, told to the peers at once, and stored with the next checkpoint. If its maker dies before both, and a disk returns after the list has collected, that edit can pass for saved.
An import from another history, or where nothing tells, still takes a skipped shadow for merged, and exits with 3 for the folder's damage. The history checker knows no disputes, so only a unit test shows that one.

## The edit that passed for retired

A catch-up had an object listed by one incarnation of its source, and took the next incarnation's answer for it. That came from another disk, with a later retirement
and without three edits. The shard's `have` then counted edits that no copy had. Now only the lister's answer can stand for its listing.

That alone would have been a stall. It was a wrong answer because an object that had retired anything took every dot that `have` counted, and it did not name, for retired.
This was the third such bug, after [a found edit](bugs/found-edit-passed-for-retired.md) and [a repair](bugs/repair-took-a-lost-edit-for-retired.md). So a retirement now records its origins (`lattice/src/items/departed.rs`).

| Record | Verdict |
|---|---|
| Every origin's last dot | Exact, but 10 bytes for each restart, for good. That is what retiring is there to stop |
| None: a token that names a dot after all retirements shows that it is not retired | Wrong for two joined tokens, which nothing tells from one |
| A Bloom filter alone | It cannot tell a retired origin's later edits from its earlier ones, nor ever say yes |
| **The last dots of the latest 8, and 512 bits for the earlier ones** | Chosen. About 45 bytes after a first retirement, and at most about 150 |

[An earlier entry](bugs/retired-edits-return-after-a-loss.md) rejected a filter because it would fill up and then drop new edits. That holds only if a hit counts as yes.
Here a hit means "ask the shard, as before", so a full filter is no worse than none.

| Origins that the list has retired | Origins of a miscounted edit that still pass for retired |
|---|---|
| up to 8 | none |
| 25 | 1 in 900 |
| 100 | 1 in 13 |
| 200 | 1 in 3 |
| any, before format 6 | all: nothing tells which origins those were |

The figures are the filter's formula, and a unit test bounds them. The seed's story fails only with both fixes taken out, or in format 5.

**It also knows that an edit was retired when every base has rotted.** So a removed item of its latest origins no longer comes back with `accept-loss`.

**A side effect.** A whole object comes with its sender's `have`. The salvage took all of that for what the object's edits build on, which worked only because any such dot passed for retired. It now reads the copy's own vector.

## Tests

`crates/sim/tests/bugs/forks.rs` has the stories, and names the planted mistake that each catches. `an_edit_that_the_shard_counts_by_mistake_does_not_pass_for_retired` plants a mistake in `have` itself.
