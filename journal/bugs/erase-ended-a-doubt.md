# A removed add was bought after an erase

Status: fixed. Found by a model testing the core.

**How it showed.** A removal covered an add that it [had no room to name](full-token-let-a-removed-add-be-bought.md). The list was erased, the add's other copy came, and it could be won.

**Cause.** An erase moves rows to a masked pile, and doubts looked only at the item's own.

**Fix.** They look at its masks too (`crates/lattice/src/items/doubt.rs`).

**Test.** `tests/cases/quorum-03`.

**Cost.** While a list is being erased, each edit reads its item's masks once more.
