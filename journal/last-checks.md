# The last checks of the release

All of this is on the code of `3b1bab70`, so it says nothing of later commits. The machine had a load of 100 to 230 on its 32 cores,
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

**No fuzzer ran.** Their build did not finish, so [the last recorded run](long-checks.md) of all targets is still that of `6f6516c`, from before format 6.
