# An imported take or checkout ran again under its id

A model testing the operator's tools found it. 100 less an imported take of 30 left 40, once the caller repeated the take.

**Cause.** The effect came as a delta, and the id did not come.

**Fix.** Before it merges, the import passes barriers that expire the times of the folder's used ids on that object. A repeat then gets `id_expired`, or the outcome if the cluster has one. After the merge would leave a moment for the repeat.
The outcomes cannot come, since their positions and rounds are of another history.

The first version expired whole intervals. One phone that was 30 minutes ahead then shut out every new claim for that long, as a model that attacked the fix showed. Beyond the folder's last step, only the milliseconds of its recorded ids expire. What has expired in the folder does too, since the folder may have imported it.

**Cost.** Up to four turns for each object that had a step within the last hour. An id from between two of the folder's may be refused though it never ran.

**Tests.** `upkeep-07`, `afterfix-60` and `afterfix-61`.
