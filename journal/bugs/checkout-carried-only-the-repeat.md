# A checkout that had only the repeat of a decrease lost a later add

Status: fixed from format 5 on. Found by a model testing the core.

**How it showed.** A decrease reached both sides of a cut, and the majority checked out. After the heal it had taken an add that came after it, or nothing at all.

**Cause.** A repeat may go higher and see less than its first copy, which is to speak for both. The checkout [carried](checkout-swallowed-a-decrease.md) the repeat alone, and spent the first copy when that came.

**Fix.** A copy that the checkout lacks gets a carried row of its own, with the same remainder. Each replica makes that itself, at the checkout or on arrival (`crates/lattice/src/items/carry.rs`).
The repeat of a decrease that had no id is carried whenever its first copy is not agreed, since that may have seen any add.

**Test.** `tests/cases/quorum-05`, and `a_checkout_that_has_only_the_repeat_of_a_decrease`.
