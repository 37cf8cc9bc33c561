# An erased add returned after an import

A model testing the operator's tools found it. A repeat of an erased add counted, or its copy in a second folder did. So did a repeat of an imported edit, once the cluster had erased the list.

**Cause.** The folder's masks did not come, and their ids were not yet among its forgotten ones. And an erase in the cluster masked the rows in which forgotten ids travel.

**Fix.** Masked ids count as forgotten, and are bequeathed. They may be young, so every unknown id is now looked up in the bequests. An erase leaves those rows, which hold no text of a client's.
Taking them in at the erase would not do: a repeat that one replica had merged before would stand there, and be spent at the others.
An erased removal that still waits for an add cannot come either, so that list is in doubt.

**Cost.** One more lookup for an edit with a young id. Decoding every bequest for that took 6 ms after an import of 200,000 ids, so each now begins with its latest time.

**Tests.** `upkeep-01` and `upkeep-02`, and erases in `import_search.rs`.
