# A region with an old disk counted as heard

Found by the audit, written down as a limit, and judged a bug by a model that reviewed the limits.

**How it showed.** West acknowledged an add that only central copied, and was put back to a snapshot that showed no sign. With central away, a claim missed the add and named only central.

**Cause.** Only a disk that showed a sign of harm was named beside an unheard region. [An earlier fix](emptied-region-counted-as-heard.md) had named every restarted one, and was undone since it named too many.

**Fix.** That fix is back. A caller reads `unheard` to learn whose edits may be missing, so one name too many breaks nothing, and one too few does.
Every replica that has restarted doubts its earlier edits until it has compared them with all its peers.
So does the heir of a tenant that restarted and left before it had rejoined, and it goes only by what its peers say from then on.

**Tests.** `a_region_that_has_restarted_is_named_beside_an_absent_one_until_it_has_compared_edits` has both twins. The model `earlier` now puts disks back without a sign, and catches `trust-a-restart`.
Two of its planted mistakes are gone, since every start now doubts anyway. Eight stories name more regions.
The checker owed an edit to a claim only while the disk that had acknowledged it was sound. It now also owes one that another replica had shown before that disk was harmed.

**Cost.** While a region is away, each that restarts is named too, and its shards keep telling their progress. So after a power cut with one region still down, `unheard` names all five.
