# A machine that wakes from a suspension takes late copies

Status: fixed by the new lattice. `a_late_copy_takes_no_later_add_and_brings_nothing_back` has the story; the tests named below went with the old one.

## How it showed

An attack on [another fix](jump-of-the-voted-time-refused-an-edit.md) found it, on the builds before and after that. A node was stopped, and its uptime was made to stand still, as in a suspended machine.
For about 2 s after it woke, it took copies that said when they were sent. A decrease that was 5 s late took a later add for good, in 3 runs of 3. An add that was 82 s late was bought twice. With round trips of 30 ms it did not show, nor after a plain pause.

## Cause

Stalls are noticed by uptime, and the regions' votes on the time are kept as offsets from it. So the node sees no stall, and the old votes outvote its right clock until new ones come. By that slow time, a late copy looks prompt.

## Fix

None. **Tried:** for 10 s after the system clock leaps ahead of uptime, judge such copies by the system clock. A clock that is wrongly set forward looks just the same, and that node then refused
prompt adds for all of the 10 s (50 of 60), against the promise that any replica takes edits. The attack's copy, which was passed on, still got through.

If both clocks stand still, as in some paused virtual machines, a node has no sign of it at all. Only a peer could tell it, and an edit waits for no peer.
Not tried: an uptime that counts suspensions (`CLOCK_BOOTTIME`), which would cover the first kind.

## Test

`known_issue_a_machine_that_wakes_from_a_suspension_takes_a_late_copy` in `node/src/worker/delays.rs`.

## Cost

Nothing was changed, so none.
