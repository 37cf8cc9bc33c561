# Fresh ids got `id_expired` after an accepted loss

Found by the simulator, `--with wrong-devices,total-loss`.

**How it showed.** A list had run six checkouts under ids from up to 20 minutes ahead. Their outcomes were given up, and a new claim got `id_expired`.

**Cause.** A head kept four intervals of the ids that had run, and filled the narrowest gaps. The present then moved through a filled gap, where a new id looks like a lost one.

**Fix.** A gap is filled only once it lies in the past of a step's stamp. The encoding always had room for 64 intervals, and any cover of the ids is sound, so builds may differ in it and no format is needed.

**Left.** With over 60 ids ahead at once, the narrowest gaps are still filled. An id in one may be a repeat, so it is refused.

**Tests.** `a_fresh_id_runs_though_ids_from_ahead_were_given_up`. The simulator no longer waits for the ids of fast devices before it demands a claim.

**Cost.** About 8 bytes in a head for each id that is over a second ahead, until a later step.
