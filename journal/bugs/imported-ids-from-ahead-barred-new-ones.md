# Imported ids from fast devices barred new ones

Found by seed 410011421 on `5b1e9b8f`. It fails on `20a18e74` too. Calls are refused, and nothing is lost or run twice.

**How it showed.** Just after a restore and an import of the old replicas, a claim with a new id got `id_expired`. Devices had been up to 25 s ahead.

**Cause,** by reading and by the story. An import bars the ids that the folder has run, since their outcomes do not come along. A list keeps 64 intervals of those, and fills the narrowest gaps beyond that.
Some of those gaps were still in the future, and the new id fell in one. [An accepted loss has the same limit](../../docs/faults.md#after-an-accepted-loss).

**Left.** No fix was tried. It takes an import within a minute of the old cluster's last claims, so it should be rare outside the simulator. The simulator has no allowance for it, so a seed that meets it fails.

**Test.** `known_issue_an_import_of_many_ids_from_fast_devices_bars_no_new_id`. With the backup taken after the claims, it passes.
