# An import called a damaged folder whole

| | |
|---|---|
| Found by | A model testing the operator's tools, three times; and the repeated runs of one of its cases |
| How it showed | Exit code 0 over an older store, a missing shard, rot in the store, and a loss that an earlier start had found |
| Cause | Only this start's finds in the log were asked for, and the holes that a scan returned were dropped |
| Fix | All of those give exit code 3, and such a shard's vector is not believed |
| Test | Cases `admin-05`, `admin-12` and `admin-13` |
| Cost | Each shard is read twice. An older store with all its shards, beneath a log that has let go of everything, was [noticed only later](older-store-beneath-an-emptied-log.md) |
