# A removal after many brief claims took nothing

Status: fixed. No release had it. Found by a model testing the core.

**How it showed.** After 33 `brief` claims, a removal of the first item was acknowledged, and the item stayed. The list had retired the origin of its add.

**Cause.** The token had blurred a vector in which one dot stands for all that is retired. The check for blurred rows looked for rows with that very dot.

**Fix.** It looks among the edits that the dot stands for (`crates/lattice/src/items/unread.rs`), and the removal is refused as it is without a retirement.

**Test.** `tests/cases/quorum-02`. It cost nothing.
