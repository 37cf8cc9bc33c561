# Each repeated edit has a long item counted anew

Status: fixed by the new lattice. In its `costs` example the slowest of 300,000 merges, an eighth of them repeats, took 1 ms on a busy machine.

## How it showed

In the audit, on a busy machine. Two items took about 2,900 changes each in 100 s, and 12% of those were sent to two nodes. A worker then took
steps of 0.3 to 1.5 s. With half a core, 14 claims of other lists failed, and a node that had restarted answered nothing for 7 s.

## Cause

A second copy may change which copy counts, and so what every later edit came after. The item is then counted anew (`Tally::extend`).
In a [long item](one-item-freezes-nodes.md) with such twins, each edit also asks up to 128 groups of them what it knows (`bag/long/twins.rs`).

## Fix

None. One was weighed: leave the twins' tables out while one increase outweighs all the decreases, since no offer can then gain anything.
It would need a wide margin to give the very same quantity, and would do nothing near zero. A cure must take a twin into the tables as it comes.

## Test

`known_issue_one_repeat_counts_all_the_changes_of_its_item_in_one_step` in `crates/lattice/tests/lattice/long.rs`.

## Cost

None yet. Two other fixes made these recounts dearer. In two histories of 1,200 changes, of which 12% were repeated and 10% said `only_seen`,
[the looks at the newest offers](one-item-freezes-nodes.md) added up to a fifth to the processor time, and
[the compact tables](busy-lists-fill-memory.md) a further 35 to 45%.
