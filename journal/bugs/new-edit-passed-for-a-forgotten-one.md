# A new edit passed for a forgotten one, and disputed its item

Status: fixed from format 7 on. It was found by a model testing edits and their bounds on real processes.

**How it showed.** In three ways, each with no old disk. Reads of the list then got `behind` at every replica.

1. A writer had over 4,096 gaps, and an edit in an old gap was on its way during a collection.
2. Thousands of ids shared a millisecond. One was on its way while another left the same 16 bits.
3. A writer's numbers alternated between the sides of a partition that lasted beyond `remember_mib`.

**Cause.** A replica found the edit to be new. A collection then gave up the exact record, and the row could no longer be told from a repeat. In the third case the collection had not waited for that replica.

**Fix.** A row that may meet this says which edits its replica had (`items/novelty.rs`). If those include all that is no longer known exactly, it is new. No run of numbers is given up while a replica is left out.

A retirement takes origins out of the vectors. The first fix looked for those among the eight that a list records exactly, and the search with tiny bounds showed that this was one more bound. Now the row has a checksum of all that had departed.

**Not chosen.** To trust a note that a verified replica had found the number new. A disk that was given up can say the same of a repeat, which would then count twice.

**Left.** The proof fails, and the item is disputed as before, if a retirement also overtakes the row, and either the list retired an origin before format 6, or over eight leave at once and the filter of departed origins has a false match for a new one.
A replica that is still catching up from an absence in format 6 when the cluster is finalised may take the repeat of a number whose run was given up in that absence. That repeat would count again.

**Test.** `bounds::in_full` in the lattice has all three at the real sizes, and the repeats that must still be disputed. The searches with tiny bounds draw them.

**Cost.** A version vector in each edit whose id is over a minute old, and in each numbered edit of a list with 4,096 young rows or later gaps. It goes at the next collection. Such a row is merged by the general path. A list from which over eight origins have departed takes 8 bytes more.
