# An import never met its list in a full cache

Found by the simulator, once its check of imports also ran with small caches.

**How it showed.** In 40 of 150 seeds `--with backups`, an import got no answer in 30 s. A real node would have said `unknown`. Nothing was lost or counted twice.

**Cause.** An import asks for the list to be read in, and comes back 2 ms later. Nothing waited on the list meanwhile, so a full cache dropped it at once, every time.

**Fix.** The request keeps the list in memory for 100 ms (`Task::Keep`).

**Test.** `seeds_with_a_backup_and_an_import_are_clean`, and every seed with `backups`.

**Cost.** The cache can be over its budget by the lists that an import has read in during the last 100 ms.
