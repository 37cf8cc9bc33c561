# Fixed seeds in CI, and cases that are run by hand

2027-01-10

**The problem.** The property tests, the cases' own draws, `disks-00` and `stress-05` took fresh seeds in every run. So any run of CI could fail for a rare bug that its commit had not brought, and the next would pass.

| Option | For and against |
|---|---|
| A seed in each property test | Over twenty files, and a new test would forget it |
| `PROPTEST_RNG_SEED` in `.cargo/config.toml` | One line, but a developer's own runs would no longer search |
| That variable in `scripts/test`, and `seeded.py` for the cases | **Chosen.** `scripts/test-fresh-seeds` does the search, ten times over |

The cases' ids stay fresh. Two processes with one seed would make the same id in the same millisecond, and the number of ids that a case takes depends on timing, which would shift all its other draws.

**What a seed does not fix.** Timing, the nodes' own timers, the demo's lost packets, and a few draws of the benchmark's auditors and hot list. Threads that share `random` also take their draws in any order.

**Cases that are run by hand.** A case that is expected to fail breaks CI when it passes. Four of the new ones make an overload from the machine's speed, and one needs a handover within 70 s, which took 55.
Trying a case again, or accepting either result, would hide a fix or a new failure. So `tests/cases/by-hand` leaves them out unless they are named. No case that CI ran before is in it.
