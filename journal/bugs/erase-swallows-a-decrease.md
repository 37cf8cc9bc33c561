# An erase swallowed a decrease whose add it lacked

Status: fixed from format 5 on. Found by a model testing the core.

**How it showed.** Ann added milk 5 behind a cut, and changed it by -5 at the majority, which erased the list. After the heal it had milk 5.

**Cause.** A checkout [carries](checkout-swallowed-a-decrease.md) such a decrease. An erase masked it, without its amount or what it saw. The oracle had the same rule.

**Fix.** An erase carries it too. In the item's pile the carried row would keep the name on disk, so it rests among the masks while the item has no other row. The next row of that item brings the name, and the carried one moves back (`crates/lattice/src/items/erased.rs`).

So one replica may have it in one pile and another in the other, and nothing may depend on which. The first attempt missed three places:

- An edit found the item empty, so its token claimed to have seen all of it, and a later removal took the decrease. The random histories found that. An edit is now bound by the pile that has the row.
- A repeat's mask passed for its first copy, so the next checkout dropped the row only where it rested.
- A late copy kept its own carried row after the agreed one was gone.

**Tests.** `tests/cases/quorum-04`, `changes_add_up_over_erases_which_keep_no_text`, `a_decrease_waits_through_an_erase` and `so_it_does_if_checkouts_and_erases_are_frequent`.
`trellis check` now lets a decrease count after an erase, in whole or in part, if it may have seen an add which that lacked. It does not demand it.

**Cost.** The decrease's amount and what it saw stay beside the item's hash while it waits. An erase judges the rows that it masks.
