# A carried decrease took nothing from its add's second copy

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** Ann added milk 8 behind a cut. At the majority she added 5, took 5, made seven other edits and took 5 again. After a checkout a second copy of her first add came, and the next checkout bought 8 for 3.

**Cause.** Her second decrease was [displaced](checkout-carried-the-wrong-decrease.md), and got the add's name from the first. But only the first held that add down, and the checkout spent it. So the copy went above the carried row. The random histories of carrying sent each add only once.

**Fix.** While a displaced decrease may be among the carried ones, the other waiting ones are carried too, with nothing to take. They go on holding down the adds that they name, and doubting those that they could not (`crates/lattice/src/items/carry.rs`).
To copy their holds into the displaced row would not do: a binding has one clock for all of them.

**Tests.** `tests/cases/quorum-11`. `changes_add_up_though_adds_are_repeated_between_checkouts` failed in 3 of its 10,000 histories without the fix.

**Cost.** One more row for each such decrease, until its adds have come and a checkout spends it.
