# Searching with every bound tiny

**The problem.** Testers on real processes found six bugs that lay behind a bound: 4,096 gaps, 131,072 writers, 16 MiB. The searches had run millions of histories, and none had more than a few hundred edits.

**Options.** To pass the bounds to each object would cost the common edit a pointer, and the decoders need them too. A Cargo feature could reach the `trellis` program through a workspace build.
So they are constants in `crates/lattice/src/bounds.rs`, and `--cfg trellis_tiny` chooses values of 0 to 4. The program refuses to compile so. Each crossing is counted, and the test fails if a bound has none.

**What is demanded.** The oracle's count, and no dispute unless a disk was harmed. A refusal for a bound is allowed only where the test's own count of writers, gaps, waits or shown fields reaches it.
The searches also gained a cut that leaves a replica out, which they had never drawn, and histories whose ids share their milliseconds.

The simulator runs so too, but not in CI. Its sessions reach neither the bound on writers nor that on waits.
Of 250 seeds, 15 fail, and the eight that were read are for a `stale_token` that the checker finds needless. None failed so before the token's bounds were tiny, so the checker's real numbers for those are the likely cause. That has not been traced.

**What it found.**

- [A repeat at a replica that was left out took the edit that had replaced it](bugs/repeat-at-an-absent-replica-was-not-void.md).
- In the fix for [false disputes](bugs/new-edit-passed-for-a-forgotten-one.md): a retirement of more origins than a list records exactly still caused one.
- In the new rule for puts: `stale_token` for a put that was hidden by the very same text.
- A replica that was left out, or is on an old disk, can await an edit that the others have already collected. That row then waits its 31 days, and counts for the 4,096. No count is wrong. It is left so, and the searches allow it.
- The oracle let a decrease take from all that any of its copies saw. A repeat under a newer token, at a replica that was left out, can come after its idle first copy is collected, and then takes nothing. The manual allows that, so the searches do too, for such an item alone.
