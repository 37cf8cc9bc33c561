# Tests that failed now and then

2027-01-05

**The problem.** One test that fails once in twenty runs teaches people to run it again. So the suite was repeated on a machine
with two to four times more work than cores, and each failure was traced. Most were faults of the store.

| What failed | How often | Cause | Cure |
|---|---|---|---|
| A crash looked like damage to the log | 15 of 175,000 random cases with parity, so one run in 25 | A full disk had cut a write short within a stripe's trailer. Recovery could not decode that trailer, so it left it. The next one took the missing bytes for zeros, could, and "mended" a synced page back into the failed write | Both now read it the same way |
| A read got `no_replica` beside a frozen node | 5 of 65 runs | A dial of the other replica had failed while that was starting. That was held against it for 5 s, in which nothing was sent to it | It is dialled again meanwhile |
| A damaged last frame went unreported | 1 of 300 runs of 1,000 random cases | Three flipped bits hit that frame and both halves of the head's newest copy, in a log without parity | The copy of the last batches also says how far the log got |
| An edit got `unknown` there | 1 of 65 | Probably, the node still answered the read after `SIGSTOP` had been sent, so the edit was the first to meet its silence | `pause` waits until every thread has stopped |

**A wrong guess:** that the failures beside a frozen node were only the machine's slowness.

## `runbook-09`, with format 7

It failed in a run of CI, and then 2 of 10 times on 5a63d1f7 and 1 of 10 on the new build, beside load. The test was wrong. It rots the rows that have a certain text, which each list gets last.
A periodic checkpoint during the set-up can store one list after its checkouts and before that text. That row survives, and the list rightly goes on in its own round. The case now counts the checkpoints of its set-up, and allows no more such lists than those. It then passed 12 of 12.
A model that had not written that confirmed the diagnosis, and had each such list show a field that only its own row has.

In the same run `stress-02` did not come to rest, while its proxy stood still for 24 s on a machine at a load of 145. Both builds then passed it twice, in the same time. Nothing was changed.

`an_id_too_old_to_judge_never_runs` failed in that run too: a new id that was two hours old ran. It passed 6 of 6 alone. By reading, a node refuses such an id only while every region's clock has a vote, and a stall of two seconds drops the votes.
That code has not changed since 5a63d1f7, and the cause is not shown. The floods ran beside it, and now have a phase of their own. The test is unchanged.

In the next run, `no_claim_fails_while_the_cluster_doubles_and_halves` had one claim `overloaded` and one `unknown`, with its generator 350 ms late. It had passed in the run before. That is not traced, and the test is unchanged.
`users-04` did not form its cluster in that run, while a release build ran beside the calm cases. It passed 3 of 3 afterwards on a quiet machine, and is unchanged too.

## A first copy that comes last

The libraries' run under faults lost an acknowledged `add` in 2 of about 70 runs. A gateway held up the first copy of a `set`, which has no
`only_seen`. The repeat was answered behind a cut, and others added. A second later the first copy reached a node that lacked the repeat, and took
what they had added. The check was right, and [the libraries were changed](truthful-clients.md#a-first-copy-that-comes-last).

## What excuses a bare majority

The simulator excused any bare majority that did not order if any of its stores had a hole. Without the excuse, 3,000 seeds `--with holes`
were still clean. So rot was aimed at the three just as they were joined, and they were given no time to catch up. Ten of 4,000 then had a hole and did not order.
In one, the nodes had yet to rejoin. The rest:

| Seeds | What had happened | Now |
|---|---|---|
| 3 | The up-to-date replicas had lost the claimed list, and the others were behind all their logs. Nobody could know its latest turn | Excused |
| 5 | The same, but the hole had other rows. A catch-up concludes nothing from a damaged source, so the laggards never got their snapshot | Fails: [a known fault](../docs/guarantees.md). They would have to take the hole over |
| 1 | One replica was still repairing its outcomes in tiny pages, and its own claim was not decided in time | Fails |

## An edit that was refused in a case's set-up

`clocks-10` failed in CI after it had passed on the same commit. Repeated on a busy machine, it failed 4 runs of 34.
The fault was the store's: [a jump of the voted time passed for a delay](bugs/jump-of-the-voted-time-refused-an-edit.md).

## An attempt that met its deadline

The conformance row "add that meets `no_replica…`" failed once on a busy machine, with Unknown in place of a refusal. Such a call tries until its deadline.
If that falls while an attempt is under way, the client cannot know its fate, so Unknown is right. In 360 more runs of the row that happened once.
The suite now allows that once for a row, if the call lasted to its deadline. The next 30 runs of the row must then all end in the refusal.
A first form took any one refusal in five more runs. A review showed that a client which wrongly says Unknown half of the time then nearly always passed.
A second review measured the present form with eight runs, and worked out that with 30 it keeps 96% of the original's catches of a client that is wrong one time in ten. [The libraries now avoid that attempt](bugs/last-attempt-turned-a-refusal-into-doubt.md), and the allowance is gone.

## A search that found nothing

2027-01-10. CI had failed twice running, each time on one rare failure, so the tests with random traffic and faults were repeated on eight busy cores.
They ran on `b9bf9bc8` and then on `d08950cb`, with `--profile quick`.

| Tests | Runs | Failures |
|---|---|---|
| The scenarios' commands and bounds, among them 28 runs of `faults` and 29 of `operator` | 182 | 0 |
| `clients/conformance/faults.py`, with all three clients | 20 | 0 |
| 211 end-to-end tests, one to four times each | 467 | 0 |

**What that does not show.** Most scenarios ran only 6 to 16 times, so one that fails once in twenty runs could well have passed. CI's build has debug assertions and other timing.
The scenarios' bounds have room: `rescued_calls` was 39 to 47 against a bound of 5, cold loads 125 to 130 against 60, and the kinds of fault 23 to 29 against 10.

**A failure now says more.** The last one had been printed as one JSON string, nearly all tokens, and its history was deleted.
The checker now calls long tokens `T1`, `T2` and so on, and spells them out after the proof. `scripts/test` repeats the proof in its summary.
A scenario that breaks a promise keeps its history and logs.

## A checkpoint that was not put off

2027-01-10. `admin-13` failed in a full run with "the node reports no loss". Its set-up, repeated, did so once in 113 times, and then **no add was missing**: the store was right.
`put_off_checkpoints` asks for a copy of each shard, which makes a checkpoint only if an object has changed. In a new cluster none has, so in 15 tries of 15 it made none.
The first one still came at a random moment of 30 s, and now and then saved the edits that the case meant to lose.

With a checkpoint forced just before the kill, `admin-13`, `operators-23`, `operators-26` and `operators-28` all fail. They now make one edit first, as `operators-21` does. No check or limit of theirs has changed.
`imports-02` and `operators-25` pass either way, so they are left alone, though such a run shows less. `operators-22` also calls it before any edit, and was not tried.

## A disk that filled too soon

2027-01-10. `disks-16` failed once in a full run. It restarts all five nodes and then fills one disk, and two others were still rejoining four minutes later.
That is [the stated wait for `vouch`](../docs/recovery.md#when-a-restarted-node-cannot-rejoin), and not what the case is about.
The cause is read from the status, and **was not reproduced**: in 224 shortened runs a node was still rejoining at that point in 20, and all of them recovered. So did ten in which the disk filled at once.

The case now waits until all have rejoined, and a second reader found it as strict. It passed 12 runs, and 173 shortened ones. It was not run again without the fixes that it guards.
[It has since been reproduced, and was a bug](bugs/full-disk-left-two-nodes-rejoining.md).

## What may still fail by chance

2027-01-10. Each open bug was held against the tests that CI runs on real processes, mostly by reading. [One that `hot-list` could meet](bugs/blurred-token-at-a-lagging-replica.md) is fixed.
These remain, the likeliest first. The order is a judgement, since none of them failed here.

| Test | How it could fail | Evidence |
|---|---|---|
| `stress-05` | A stall of the machine starts [elections over full links](bugs/full-links-left-claims-in-doubt.md#what-is-left), and over 20 calls end in doubt | 2 of 24 earlier runs on shared cores. Three more runs had no call in doubt |
| The property tests, in 24 files | They draw new cases in every run, so any run may find a rare bug | Those of `node` passed 30 more runs, of `check` 40, of `lattice` 16, and of `storage` 7 to 20. Those of `transport` and `map` were not repeated |
| The scenarios with random faults | The checker meets a history that nobody has seen | None failed in [the search above](#a-search-that-found-nothing). `hot-list` passed six more runs, three of them with four cuts of the leader |
| `a_backlog_is_merged_whole` | It allows no failed edit behind the cut. A stall can leave [a session's first `remove` in doubt](spreading-load.md#what-failed-and-who-waited), and that ends as `unknown` | Never seen. No node dies in it |
| `operators-28`, `guards-07` | They are expected to fail, and might pass or miss their set-up | The first failed as expected in four more runs. The second was not repeated |

`stress-05:NARROWER=1` has hundreds of calls in doubt where one is enough, and `shoppers-07` depends on sizes and not on time. So neither should pass by chance.
