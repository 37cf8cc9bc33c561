# Hidden puts filled a list that showed 4 KiB

Status: fixed. It was found by a model testing edits and their bounds on real processes.

**How it showed.** A server that kept no tokens rewrote one field. After 4,029 puts of 4 KiB, puts and new items got `too_large`, even after a checkout.

**Cause.** No put had seen the earlier ones, so all stood, and all counted for the list's size.

**Fix.** Where a list would be refused, its hidden puts are left out of the count. A put that would add to them there gets `stale_token` or `token_too_old`, and a fresh token takes them all. So no request is refused that was taken before. [The decision](../concurrent-puts.md) says why they are not dropped.

**Test.** `counts-02`, `puts.rs`, and the searches with tiny bounds, which allow `too_large` only for what shows.

**Cost.** A list can hold 16 MiB of hidden puts beside 16 MiB that shows. An edit that grows a list beyond 16 MiB walks its items, and is charged for that. A server that ignores `stale_token` still stops after 16 MiB of rewrites.
