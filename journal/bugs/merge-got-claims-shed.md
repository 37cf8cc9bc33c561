# The merge of a backlog got other regions' claims shed

Found by the benchmark, with `backlog.toml` on fifteen machines and `backlog-busy.toml` on one.

## Cause

A catch-up had a quarter of each iteration, and at least eight messages, however long clients waited. Reading and storing its lists came on top.
A node that was then overloaded shed calls at random, though claims are a sixtieth of them.

## Fix

- While clients are late or shed, bulk frames get a 24th of what the rest takes, and an overdraft is paid back (`worker/lanes.rs`). It is never nothing, so the merge ends.
- Until two minutes after a catch-up has copied a list, the door lets ordered calls in, and the worker sheds others in their place (`admission/shedding.rs`).
  That holds for a quarter of its calls at most, or a flood of claims would shut edits out.

## Test

`a_catch_up_yields_to_late_clients_and_still_goes_on` and `favoured_claims_are_not_shed_unless_they_are_the_flood`.

`backlog-busy.toml` ran at scale 0.025 with a cut of 25 s, in the `quick` profile. A real-time loop took half of the cores of west and central. One run each, on a shared machine:

| | Calls that ended as `overloaded` | Other regions' failed claims | The merge took |
|---|---|---|---|
| Before | 5,449 | 11 | 4.6 s |
| After | 0 | 0 | 5.4 s |

With the fix, at scale 0.04 and after a cut of 40 s, 2,541 reads and edits were shed and no claim. The generator was a limit there. The two changes were not measured apart, and a cut of ten minutes [showed another cause](heal-settled-every-pile-at-once.md).

## Cost

A merge is slower at an overloaded node, and so is all else in its bulk lane, such as repairs and the pages of long messages. Reads and edits can still be shed.

## Two promises

A review held this against the guarantee that requests which wait for other regions never crowd out edits. That is about the places and the memory that they hold while they wait, and it is kept
in a merge too (`claims_that_never_end_leave_edits_their_places_even_on_the_same_list`). The favour is about CPU, and begins only when a worker's queue has been late for 0.6 s.

A worker that is asked for more than it can do must refuse something. Without the favour it sheds edits all the same, and claims with them, as in the first row above. To shed no edit it would have to
shed all claims first, which is the starving that the brief forbids, and that would still fail once edits and reads alone are too many. So no order keeps both, and the known issues list the gap.
Shedding reads before edits is possible, and was not tried. `known_issue_a_busy_worker_sheds_no_edit_for_a_merge` shows what is left.
