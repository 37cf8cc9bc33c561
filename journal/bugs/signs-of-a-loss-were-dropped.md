# Signs that three disks had lost a claim were dropped on the way

Status: fixed.

## How it showed

Restating the rules for harmed disks in `crates/model/src/harm` showed two ways to a second winner with no operator. Stories confirmed both, and random stories found the third.

- A disk that is known to be old rejoins, and waits for a claim. The other two disks with that claim are then emptied.
- A hole takes a claim, another disk is emptied, and a third is an old one. The node with the hole then loses its seat.
- Two disks with a claim are emptied. The third is an old one, as the peers know, and loses its seat before it has heard from them.

## Cause

A disk that is outrun, or cannot tell how far its log had come, counted as such only until it had rejoined. Only an empty one went on counting while no log met its bar.

A last tenant handed on the entries from behind its holes, but not how far its log had come. So nobody named the lost entry any more.
Nor did it say which of its lives its disk was from, so the peers could not hold that against what they knew.

## Fix

All three kinds of disk count while no log meets their bar (`awaits_acceptance` in `life/rejoin.rs`).
An heir that gets no whole log takes over how far that log had come (`life/succession.rs`). One that does takes over the last life that had counted on it, and is outrun if a peer knows a later one.

## Test

`a_disk_that_is_known_to_be_old_is_no_better_for_having_rejoined` in `crates/sim/tests/rules/rejoining.rs`, and `an_heir_tells_of_the_entry_…` and `an_heir_is_outrun_…` in `crates/sim/tests/bugs/moving.rs`.
In `crates/model`, the mistakes `TrustAnUnmetBarUnlessEmpty`, `InheritNoLostEntries` and `CreditAnOutrunLog`.

## Cost

A move no longer ends [the wait after two harmed disks](two-harmed-disks-stop-a-shard.md). The promises have two more fields, in wire version 6.
