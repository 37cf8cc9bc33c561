# An import refuses what it cannot prove

**The problem.** Some thirty fixes had each taught the import one more inference about two histories, and each round of testing found another counterexample.
Five were open, and in each the import exited with 0, which tells an operator that the folder may go.

| Counterexample | Cause | Now |
|---|---|---|
| A second folder brought back a removed add that had come without an id | One side had a mark of the id and the other a watermark, and they were never compared | Any collected id may be one that a node made. `--count-possible-repeats` overrides that |
| A removal that crossed the import of a sum took nothing | The import replaced standing rows by a stand-in under a new dot | A sum never replaces amounts that stand in the cluster |
| A removal under a token of the folder's history, made before the import, missed what the sum then brought | The same, with no rows to replace. Found by reading the fix above | Nor does a sum come beside an edit that has seen what only the folder had |
| A parent's and then a sibling's folder left a counter at 3,276 in place of −104, once in 15,900 counters on real nodes | The first import's reset left dots and no row, so the second brought the amount back | A counter that needs a correction is in doubt once a third history was imported into it |
| Back up, add tea, claim it, restore, import: no tea | A claim cannot come, so the edits that it won come as taken. That was printed as a mere difference | The claim is `LEFT OUT`, and the import exits with 3 |

**The rule from here on:** a new counterexample gets a refusal, and never another inference. A refusal is a line or two, and its worst effect is an object that is put right by hand.

**What it costs.** An item with over 512 standing edits, of which the backup had some, used to come whole. It is now put right by hand, even in an idle cluster.
And most imports after a restore now exit with 3, since most folders hold a claim that the backup lacks. Those claims always had to be made again.

| Tried or weighed | Why not |
|---|---|
| Look for a third history only in the object's version vector | The first draft did. The mark went when the import's origins were retired, and the counter came back. It now looks among the retired ones too |
| Bring the edits that a claim won, without the claim | Somebody else could win what Ann has already picked up |
| Name a claim only if it kept an edit out | The folder would still be the only record of who holds the item, and a claim that is to be released by hand already gave exit 3 |
| Let the command find such claims, by comparing the two views | It cannot tell a claim that the cluster has missed from one that the cluster has ended. So the node says it, and the route has a new name, since its answer has a new field |
| Say `NOT IMPORTED` for it too | That promises an object that is left as it is. Here the later edits do come |

**Two rules for decreases.** Format 6 counts by [a flow](decreases-as-a-flow.md), and a folder, the cluster and the result may each have another rule. Plain rows of format 6 merge to the right quantity.
All else rests on one fact: while every decrease finds all that it asks for in what it saw, both rules give the plain total. If an item has a sum or an older decrease, and that does not hold, its list is in doubt
(`import/list/rules.rs`), unless the cluster was merely behind and comes to what the folder shows. A sum of format 6 comes only if it has nothing but adds, and no decrease comes that lacks a part of the cluster's sum.

A new search holds imports of formats 4, 5 and 6 to a matching of units, with decreases that overdraw on both sides. It judges seven imports in ten; the rest are in doubt, or the old rule was wrong already.

| Draft | Miscounts |
|---|---|
| Check only where a flow meets a sum or the old rule | 58 in 6,000. Nearly all were the old rule's own: an imported decrease took from an add of the cluster that it never saw |
| Check under the old rule too, by whether its replay gives the plain total | 4 in 2,500. A replay can come out even by taking from the wrong add |
| Demand that of the flow as well | None |

**Tests.** `a_second_folder_is_in_doubt_if_it_may_repeat_an_id_that_a_node_made`, `a_removal_that_crosses_the_import_of_a_sum_takes_what_it_saw`, `a_sum_does_not_come_beside_an_edit_that_saw_a_part_of_it`,
`a_siblings_take_does_not_bring_back_what_the_parents_reset_took`, `every_run_names_a_claim_until_the_cluster_has_it_and_all_that_it_won`, `rescues-04` and `retest-33`.
The search over imports demands that every missed claim is named, and no longer calls the doubt over a sum needless if the cluster has amounts.
