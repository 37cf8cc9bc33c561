# Two old disks forked every list

## How it showed

West, central and north decided claims while south and east were cut off. West and central came back on snapshots, or one of them
empty, and met south and east. Every item got a second winner, and the replicas stayed different after the heal (cases `order-01`, `-02`, `-03`
and `-07`; the audit's `snapshots` and `vouched`).

## Cause

A restarted replica took what it might have forgotten from any three peers. A peer that had only restarted was among them, unless its disk showed
[a sign of being old](../two-old-disks.md). A snapshot of a running machine shows none, so each old disk was the other's third answer.

## Fix

Only the answer of a replica that counts itself is one of the three, and it gives its bar as well as its log. Otherwise all four must answer, under
the same lives. Signs no longer play a part in rejoining. Three things follow:

- **Rival holds.** With all five restarted, a decided offer may be left on two disks and a dead rival be back on three. The decided one is then the later,
  so a bid carries the rank of its lives. The askers' clocks will not do: they may have been set back between the two.
- **Founding.** A founder in its first life counts at once, or the death of one node during `init` would stop the other four.
- **`trellis vouch`**, since the operator's word is needed more often. `status` names it, and only for disks that could take it.

## Test

`crates/sim/tests/rules/rejoining.rs` and `restarting.rs`; the unit tests of `life/adoption.rs`; the cases above, `order-06` and `operators-12`.
Both models have the new rules, with two forgetful disks at once, true words and founding, and find a broken promise when any one rule is left out.
Seeds with `old-disks` draw two disks with no sign, also beside an operator. That operator vouches only after a majority has been down or rejoining at once,
and 15% of the stormy seeds with five regions restart nodes beside a dead region and demand order with no word.

## Cost

- Availability: if three regions were down or rejoining at once, claims wait for all five or for an operator. Before, any four would do.
  Among three regions nothing changes. When all restart at once, rejoining takes one more round trip (not measured).
- A bid is 2 to 6 bytes longer. Peers of the earlier version are refused. A folder of format 2 is read and becomes format 3, which earlier builds refuse.
