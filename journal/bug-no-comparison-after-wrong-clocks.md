# Replicas cannot be compared after all clocks were ahead

Status: open

## How it showed

By reading, and then in a unit test. After [all clocks were ahead for over an hour](bug-no-claims-after-wrong-clocks.md), a node
has forgotten the outcomes of ids whose time is yet to come. Until that time has passed, `status --verify` is refused with
"it has dropped outcomes that were to be compared", and the comparison in the background leaves out all present outcomes.

## Cause

A comparison covers the outcomes of all ids from some time on, which must lie after the last that any replica has forgotten.

## Fix

None has been tried. A comparison would have to name the intervals that it leaves out, which changes its messages.

## Test

`known_issue_replicas_can_be_compared_while_forgotten_ids_lie_ahead` in `crates/replica`.

## Cost

None.
