# An import miscounted items that one side had summed

Found by `import_search.rs`, on a million seeds and with shorter histories than it had drawn before. None was shown on real nodes, where a list's item is summed only after 512 edits.

Each import ended without a doubt.

| Seeds | How it showed | Cause | Fix |
|---|---|---|---|
| 34887 | An older folder's cut-off remove took later adds | Its sum came to the same as the later folder's, and passed for that | An older folder's total proves nothing |
| 4017756 | Erased adds stayed | The cluster had erased the list too, so equal rounds passed for no checkout in the folder | Rounds are compared only if the folder has the cluster's steps |
| 5040666 | A repeat counted twice | The copies passed for sharing nothing, though the cluster had summed a repeat of the folder's row | Ids are looked up in both directions |
| 1006058, 5025991 | A removed or reset add stayed | Repeats were looked for only in the folder's sum | They are in the cluster's too |
| 2298437 | An erased repeat came back in the folder's sum | Only a sure repeat had to have a row | So must a possible one, and a mask is no row |
| 2046274, 3075967 | What a claim had won stayed, or went in part | A live sum does not say that its edits were imported | It passes for imported, so the item is withheld |
| 4519003 | After a second restore, an import removed adds | Two clusters had made equally many rows for one history, so their dots passed for the same | Each import skips a run of numbers that depends on what it met |
| 3706172 | A reset add stayed in the cluster's sum | The folder's spent rows were not asked for repeats | They are |
| 6782352 | A second run no longer named a withheld item | Missing edits mattered only to a later folder | They do to the same one, for the items that it has claimed |

**Cost.** Each of these is now `NOT IMPORTED`.

**Left.** About one short history in 200,000 gets a needless doubt or a needless naming, with decreases or claims beside a sum (3066010 with a brevity of 2, 4298660 with 3, 6322358 with 4). Those lose nothing.

**Test.** `seeds_that_once_miscounted`.
