# A second reading of the checks that changed with format 7

2027-01-10

The reader was a model that wrote none of the changes. It read the changes to existing tests, checkers, seeds and promises from `5a63d1f7` to `0c8500bc`, and the exemptions of the new seeded schedules. It ran nothing.

## Looser, and not justified

| What | How | The smallest way back |
|---|---|---|
| The seeded schedules, `_reply` in `schedules_kit.py` | After seed 146 failed, an edit answered at the majority began to excuse the next demand for a read. That is fair for an edit sent before a rescue ended. But it also holds for edits made long after. The same commit added a step, so seed 146 is now another schedule. `sessions-15` and the last read, after a claim, stay strict | Excuse it only if `stranded > rescued` when its request came, or when it is answered |
| The same, `was_slow` | A schedule with one request held over 3 s need never answer. Nothing bounds how many are so, so on a busy machine the case can pass with none held to that | Fail with `(setup)` if most were slow |
| Three stories in `sim/tests/bugs/forks.rs` | `with_two_salvagers(6, …)` meant the newest format. It now means 6, so they miss the format that new clusters have | Loop over 6 and 7 |
| The lattice's tests of "all formats" | `FORMATS` and `in_all_formats!` end at 6. Format 7 misses both searches of `anything.rs`, the search of a session's order (but for tiny bounds), `rebound_edits`, `import_search.rs`, `sums.rs`, `hostile.rs` and the tables of rules. None lost a check, but they now test only old formats | Add format 7 to both; `anything.rs` must also pass it on. For the order, add its name to the line `format_7:` in `search.rs` |

## Looser, but justified

| What | Why |
|---|---|
| The benchmark's ledger lets an item at 0 return after a checkout | The ledger was wrong: a decrease can reach a checkout ahead of the item's adds. It allows only the sum of such decreases, and tests hold that bound. If the sum reaches 255, or a handover puts the item's node in doubt, it accepts any quantity once |
| The oracle lets an item show more, after a decrease was repeated under a newer token at a replica that a cut left out | The manual allows that, and only the new search draws such cuts. The excess has no bound, though: it should be at most that decrease |
| The oracle's other allowances for such cuts | Only the new search draws them |
| `too_large`, `id_expired`, `token_too_old` and blurred tokens, in the oracle, the checker and the simulator | They apply only with tiny bounds, or where the test's own count reaches a bound |
| The simulator's claim during a leap of the clocks waits out times that a loss has barred | Such an id is rightly refused, and the other probes wait so. The time to recover is the same |
| Fixed seeds for property tests and cases, among them `disks-00` and `stress-05` | A run is as strict, but runs no longer add up to a search. `scripts/test-fresh-seeds` does that, outside CI. The seed is 1 throughout. `stress-05` is not fixed by it |
| The record of departed origins may take 145 bytes, not 137 | It has a new checksum of 8 |
| TypeScript's test of a rescue that ends after `forget` is gone | The two methods that it called are gone. The test in its place is of something else |
| A long-past `claim_ends` in a test of `load` is a real time, not 1 | 1 is now refused as a wrong unit |
| Five new cases run only by hand | No case that CI ran is among them. No older case or variant became an expected failure |

## As strict, or stricter

| What | |
|---|---|
| `edits-37`, `tools-01`, `upkeep-07`, the story of a removal at a refilling node, `behind` despite `await_after`, the format of the simulator's tokens, the conformance table | Stricter |
| The oracle's rank of puts; the test replica's tokens; the fresh token's unit test; the summary of an upgrade; `refix-67`; the upgrade cases; the planted mistake; the drivers; tiny limits; tests that follow new types | As strict. The two upgrade scripts outside CI now begin at format 6 unless told otherwise |

## Promises that got weaker

| Before | Now |
|---|---|
| No merge depends on a clock, and wrong clocks never change one | A caller's clock chooses among concurrent puts. One from a fast clock hides later ones that have not seen it. [A fix cost this](concurrent-puts.md). The guarantee's words stand, so it is [a new known issue](bugs/fast-clock-hides-later-puts.md), with `counts-06` expected to fail |
| A library rescues a session's last 10,000 edits | Not if others' edits interrupted them over 256 times. Such a session used to be rescued. [A fix cost this too](bugs/rescue-dropped-a-joined-tokens-edit.md), and it is a known issue |
| An upgrade can go back for as long as you like | For a day, unless a setting [holds that off](finalising-by-itself.md) |
| `copies: 2` answers 1 only with no region in reach, or after a second | Also when too many of the household's requests wait |
| A put is refused only for unseen edits, an old token or size | Also when hidden puts have filled the list, which gave `too_large` before |
| No wait for a rescue was stated | Reads wait up to 5 s for it, and edits up to 2 s |
| `load` was not said to need every region | It needs every region, and stops after half a minute without one |

The README's other new known issues each name a test, but for one: erased text in the log of a node that never runs for two minutes.

## What was done about it

The three stories now run in formats 6 and 7. `FORMATS` and `in_all_formats!` have format 7, and so has `anything.rs`; all passed. `import_search.rs`, `sums.rs` and `hostile.rs` still end at format 6.
The two exemptions of the seeded schedules are unchanged. The guarantee on clocks has its old wording again, and [the put that breaks it](bugs/fast-clock-hides-later-puts.md) is a known issue.
