# An old node ignored the Rust library's wish for two copies

A model testing the operator's tools found it.

**How it showed.** In a rolling upgrade, `trellis add --copies 2` at a node of format 5 that was cut off succeeded, and its answer had no `copies`.

**Cause.** `copies` is a new field of an old call, which that node skips.

**Fix.** The library says `copies: 1` if it asked for two and the answer is silent. That is true, and what a new node says when it reaches no one. A call that old nodes refuse would have refused an edit for asking.

**Test.** `finalising-02`.

**Cost.** None.
