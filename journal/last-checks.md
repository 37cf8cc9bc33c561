# The last checks of the release

Unless a section names another commit, this is on the code of `3b1bab70`, so it says nothing of later commits. The machine had a load of 100 to 230 on its 32 cores,
and the builds got two to four of them. That is why several checks did not finish. None failed through the product.

## A fresh clone

| Check | Result |
|---|---|
| `cargo run --release -- demo`, and the README's four lines beside it, on two cores | Passed, with the answers that the README shows |
| `scripts/test` on two cores | **Not finished.** It was stopped in its release build, before any test. The debug build and the old formats had been built beforehand |
| `scripts/test console example` on two cores | Passed |
| `tests/cases/run upgrades libraries-32 shoppers-07 afterfix-34` on two cores | 14 passed, and one failed as `expected-failures` says |
| `scripts/release` | **Not finished.** It packaged both crates, the wheel and the npm package, and was stopped in the first build of `scripts/build-pgo` |
| `tests/release/run` | Passed: the command line, three clients, a backup and `trellis-migrate`. It had those four packages, and an archive that was put together by hand, from the plain release build and a debug build of `trellis-migrate` |

The steps of `scripts/test` took about 20,000 s of CPU in an earlier run on 32 cores, of which the lattice's tests took 4,900 and the cases 7,300. So two cores need three hours or more, which the README did not say.
Its release build also compiles much again after `cargo run --release`, since it selects more packages, and so other features of their libraries.

## What earlier releases wrote

Today's nodes were a build in the profile `quick`.

| What | From | Result |
|---|---|---|
| Folders, a backup and tokens | 0a842926 and 3192f28e | Whole, before and after finalising. The fixtures in the repository are from earlier commits of those formats, so `upgrades-05` recorded new ones with `MAKE_FIXTURES=1` and each release's own build, and then read them |
| Outboxes and prepared edits of three libraries | both | Each edit counted once (`libraries-32`, on the archives in the repository) |
| Cursors of the feed and of the listing | both | No gap, at each node, before and after finalising. Nothing checked that, so `tests/upgrade/cursors` is new. It passed six times for each release, and fails if a page is skipped |
| The conformance suite of 3192f28e, with its libraries | 3192f28e | Passed: 75 tests for Python, 74 for Rust and 72 for TypeScript. A first try for Python and Rust failed because the suite's gateway had not been built |

## The changelog

The manual of 3192f28e was compared with today's for the API, the libraries, guarantees, limits, security, backups, deploying and upgrading, and so were the settings and the protocol's schema.
For the other pages only the quoted names were compared. The only one that has gone is the route of `trellis import`, which the changelog had.

Five changes had no row under "Upgrading", and now have one. Four stood elsewhere in the file: the memory limit that stops a start, the larger store, `CFLAGS`, and the benchmark's exit code.
The new fields and verdicts, which can stop a Rust program from compiling, stood nowhere.

## Planted mistakes and fuzzers

**Only 17 of the 112 mistakes were planted**, 6 of them among the 17 that are new since 3192f28e. Each was caught. The run was stopped before its last step, which shows that those tests pass without a mistake.
They were `agree-on-own-rows`, `call-a-damaged-shard-clear`, `make-shadows-at-once`, `report-a-loss-before-the-peers-rejoin`, `store-pooled-entries-as-an-own-hole`, `trust-have-for-retired`, `bar-by-the-leaders-commit`, `catch-up-with-one-peer`, `collect-what-not-all-have`, `count-acks-of-other-lives`, `count-no-founder`, `drop-changes-without-catching-up`, `forget-a-rival-life`, `go-on-without-a-trace`, `ignore-a-token`, `inherit-nothing`, `keep-undecided-past-a-snapshot`.

**No fuzzer ran** then, since their build did not finish. They ran [later](#fuzzers).

## Seeds, mistakes and fuzzers on the last code

These ran only on cores that CI left idle, and were stopped to give a second run of CI the machine. **None found a fork, a loss or a wrong answer.** They say nothing of commits after `6152f31e`.

### Seeds

**10,500 ran, of the 40,000 that were planned.** The command was `trellis-sim --from N --seeds M`, in the profile `sweep`.

| Code of | Seeds | Failed |
|---|---|---|
| `8bb7ef7a`, which lacks fec602fd | 5,000 from 420,000,000 | 0 |
| `6152f31e` | 5,500 from 420,005,000 | 2 |

In both failures, a connected majority decided no claim at some node for 13 s or more.

| Seed | Cause | Now |
|---|---|---|
| 420005361 | [The leader could not fetch the edits that it lacked](bugs/leader-without-its-bulk-lane-stays.md) | New, and open |
| 420010425 | One node's frames kept to a flapping relay, beside direct links that had stopped flapping. They took 181 ms to a peer 28 ms away, and four in five from its peers were lost | Probably [the known issue](bugs/flapping-relay-outranked-a-sound-link.md). Whether the links were marked was not checked. Four monotonic clocks had leapt just before |

### Planted mistakes

On `48dd5b11`, the newest went first, and 49 were caught. With the 17 above that makes **66 of 112**. One was missed, and one does not build.
These runs were also stopped before their last step. CI passed the same tests on `6152f31e`, with no mistake.

- `keep-acks-of-an-earlier-life` applied, but **no longer compiled**: it named a module that has moved. The name is corrected, and the mistake has not run since.
- **`make-shadows-on-an-ended-incarnations-answer` is no longer caught** by the story that names it, which passes with the mistake. The script had got through the unit tests and one telling of `rules`, `races` and `bugs` without a failure when it was stopped.
  Probably the second series of shadows (e91e83e4) now saves that edit anyway. The story runs in format 6, so whether format 5 still needs the rule is untested.
- Three others were under way: `rerun-a-forgotten-id`, `rejoin-from-two` and `trust-a-log-with-a-hole`.
- `blame-a-disk-for-a-peers-lost-list` is the only one that is new since 3192f28e and was never planted.

The other 40 without a result are `answer-before-the-sync`, `await-nobody-after-a-withdrawal`, `believe-a-crawling-relay`, `believe-any-clock`, `collect-nothing`, `confirm-as-if-all-were-heard`, `count-an-unsynced-copy`, `count-answers-from-before-a-move`, `fetch-for-the-stranded`, `forget-an-id`, `go-on-from-outrun-disks`, `ignore-a-rejoined-empty-disk`, `ignore-the-digest-of-lives`, `inherit-no-lives`, `keep-a-stale-log`, `keep-the-origin`, `lead-from-an-old-disk`, `let-an-absent-node-go`, `never-touch-strays`, `open-without-settling`, `rejoin-before-the-promises`, `repeat-as-if-all-were-heard`, `report-no-unsalvaged-edit`, `retire-what-not-all-have`, `run-a-withdrawn-entry`, `send-before-the-sync`, `skip-the-gather`, `stay-founded`, `stay-verified-while-refilling`, `step-on-merged`, `store-before-the-sync`, `store-no-late-index`, `store-past-an-undecided-entry`, `take-one-word-for-two-disks`, `take-promises-of-an-earlier-move`, `trust-a-witness-of-other-lives`, `verify-by-the-log-alone`, `vote-from-an-old-disk`, `vote-in-the-adopted-term`, `vouch-for-a-new-seat`.

### Fuzzers

`fuzz/run 90` ran all 18 targets on `48dd5b11`, and eight of them ran again. They found no bug in the store, but many got too little CPU to show much.

| Inputs, over both runs | Targets |
|---|---|
| 850,000 to 5.6 million | `format_3_object`, `credential`, `cluster_map`, `transport_frame`, `token` |
| 30,000 to 110,000 | `backup`, `provider_keys`, `log_files`, `http_path`, `object`, `heartbeat` |
| **Only 900 to 12,000** | `host_frame`, `store_files`, `log_record`, `imported_object`, `grpc_request`, `passed_on_call`, `json_request` |

- **`token` failed, by its own mistake.** It demanded that a sealed token opens as it was. Since 8c36e409, opening drops an enclosed token unless the client asks for it with `shown.`.
  It now demands both of those, and the figure above is for that version. A second reader found it as strict.
- Three targets reported a timeout in the second run, because they had been paused for 311 s. Each of those inputs takes under 30 ms.

## What clients sent and got, on `6152f31e`

By a reader who wrote none of the store. Each run was made once, on a `quick` build and on three to eight cores that CI shared, at a load of 120 to 260. So no time means much.
**No run showed a wrong answer, a second winner, or a loss beyond the allowance.** Two later fixes, `a10dcc10` and `a90d5c43`, were read. On a release build with both, only `ageing` and `clocks` ran, and were clean.
A first try of `clocks` had found its port taken, and never began.

[The list of promises](../tests/audit/PROMISES.md) was first held against the manual. It gained three, lost three outdated marks of "known broken", and gained two.

| Run | Size | Result |
|---|---|---|
| The audit, all 50 profiles with `upgrade`: `--seed 125816 --seconds 45 --clients 1` | 1,945,901 requests, 721 faults | 48 clean. All 56 rules were checked. Two losses were excused, in `snapshots` |
| `faults.toml --scale 0.001`, seeds 9101 to 9103, every attempt recorded, then `trellis check` | 2,352,332 attempts | No violation, no answer after 5 s, and no late refusal by a minority. Each run excused 61,000 to 77,000 edits that a lost disk may have taken |
| `hot-list.toml --scale 0.001 --seed 9104`, the same | 812,028 attempts | No violation, but **1,776 answers after 5 s** |
| `tests/upgrade/prove`, from format 5 | 1,497,280 attempts | Passed, and no call failed |
| The same with `KILLS=1` | 1,494,574 attempts, 20 kills | Passed. Seven calls ended as `unknown` |

The audit was stopped after 39 profiles to make room for CI. Four that were under way had no result, and began again with the other seven.

### The failures

| Where | What | Kind |
|---|---|---|
| `holes` | `majority_orders` 19. East's store rotted at 81 s. From 89 to 109 s it had only west and south, which lagged, and some claims got `unknown` | A stall. It fits `known_issue_a_hole_in_one_list`, which this profile is there to show |
| `rot` | The backup exited with 3, and no answer bore out a loss. It held all that was owed | A cautious report, most likely. West had taken 60 edits behind a cut when its log got three holes. What those held was not traced |
| `hot-list` | The late answers took up to 7.8 s at the client. All were on the hot list, from two of its nodes, and sent while its leader was cut off. Its claims then went on failing until the flood had ended | A stall, not traced. Its 15 nodes shared three cores with CI. One claim and 12 reads of other lists failed |

### Odd requests against the last changes

On real processes. The scripts are in commit `b5e6ee77`. The control is a build from before these changes.

| Change | What was tried | Result | Control |
|---|---|---|---|
| Kept sets (`4ac6fb1b`) | 100 drawn histories of 12 phases under cuts, each also with an edit of another item behind a lasting cut. Then also with amounts times 10⁸, with second copies, as a long item, and with erases | All 496 twins that were judged showed what their plain history did | 15 of 495 differed |
| Blurred tokens (`961c3249`) | 32 to 600 `brief` claims without a read, in up to seven joined tokens. Then 6,459 removals, also behind a cut | Each took just what it had seen, or was refused. No other item's was refused up to 288 claims | Some were from 33 |
| `rename-region` (`4ac6fb1b`) | Renames there and back, bad names and two rivals, under load and in a cut. Then an old disk, an empty one, a join, a restart of all and a restore | Every add and claim stood. The restored cluster has the names in its configs | |

Four twins with second copies got `behind`, and were not judged. That is [the stated limit](../docs/faults.md#lists-and-tokens-are-bounded) of a token that has no room to name an edit. The control had five.

### The ledger can object to a right answer

Two runs of `faults.toml` tried its new range, with 1,000 lists and 57 to 120 checkouts a second. The range never objected. But in the second an item that had been decreased to 0 "shows as 4".

Its changes at east were +9, −6, +5, −3, −3, +1, +4, −3, −3, +2 and −3, and its receipts had 3 and then 4.
A replay gives just those, if east is cut off after the +9, and one stranded session resends its two decreases of 3 before the majority's checkout. So does the control.
That is right: those two take from the receipt, the −6 dies with the add that it saw, and the other three cannot take all of the later adds.

The ledger forgets an item at 0, as if every checkout had an unbroken run of its edits. It [was fixed later](bugs/ledger-forgot-an-item-at-zero.md). It needs `mix.hides`, and a decrease, an add, a decrease to 0, a rescue and a checkout within one cut.
It came once in 180,000 edits of these mixes, and is far less likely in CI's.

## The last runs of CI

Each was `.ci/run` in a fresh clone, the first two beside other work. **No run has passed whole.** The last two had the last change to the store. Each failed one case, which was mended afterwards.

| Code | Result |
|---|---|
| `6152f31e` | Two cases failed: `receipts-01`, by [a fix that went too far](bugs/monotonic-leap-barred-new-ids.md), and `catch-up-02`, by [adds that grew with restarts](bugs/adds-carried-every-origin.md). All else passed, but the run was stopped before its calm phase |
| With both fixes, as in `5765aabd` | All passed in 27 minutes but `admin-13`, [whose set-up was wrong](flaky-tests.md#a-checkpoint-that-was-not-put-off) |
| `c513b56e` | All passed in 26 minutes but `disks-16`, [whose set-up had a race](flaky-tests.md#a-disk-that-filled-too-soon) |

These were repeated with the second run's builds, and none failed.

| Tests | Runs of each |
|---|---|
| `catch-up-02`. In five of them the refill grew 1.71 to 1.79 times, where 2 fails | 13 |
| `receipts-01` | 5 |
| `admin-13`, `operators-23` in both forms, `operators-26` and `operators-28`, with their new set-up | 13 |
| `members-41` and `quorum-12` | 26 |
| The scenario `move-region` | 14 |
| The console in a browser | 12 |
| The example app | 5 |
| `stress-05` | 6 |

With the first run's builds, the property tests of `transport` passed 200 runs, those of `map` 60, and the unit tests of `lattice` 40.
The other scenarios, the end-to-end tests and the other cases of overload ran only within CI.

**The lattice's long searches.** On `5b1e9b8f`, 100,000 histories passed in `rounds::` and in `sums::`. `anything::format_6` was stopped after 25 minutes without a result, and the other searches did not begin.

## A CI run that only a fresh clone failed

`scripts/build-old-format 5` had stopped working: Cargo cannot merge 3192f28e's `.cargo/config.toml` with this checkout's, above it. Our runs missed that, since they were given the old builds to save time. It is fixed in `20a18e74`, and the runs above built everything.

## On the last code

With the builds of `c513b56e`, `tests/upgrade/prove` passed with `KILLS=1`. Of 7,000 fresh seeds from 430000000, two failed, and **neither was traced**.
In 430002843 a node did not rejoin beside three that count, and in 430001328 idle replicas kept talking. Neither message is of a loss or a wrong answer.
