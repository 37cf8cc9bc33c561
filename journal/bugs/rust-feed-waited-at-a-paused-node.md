# Rust's feed waited at a paused node, past its deadline

Status: fixed. It was found by a model testing the libraries.

**How it showed.** With one node of three paused, a call with a deadline of 7 s failed after 8.

**Cause.** The feed and the listing go beside the pipeline, and had only a fixed timeout.

**Fix.** They leave a node that the pipeline finds silent, if there is another to ask, and end at the deadline.

**Test.** `shoppers-04`.
