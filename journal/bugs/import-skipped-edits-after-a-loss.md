# An import skipped the edits that a loss had given up

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | A sound copy of the folder brought none of 40 adds back |
| Cause | The shard's vector goes on counting lost edits |
| Fix | It is not believed after a loss, nor after a restore from a backup that was taken since |
| Test | Case `admin-11` |
| Cost | See [the design](../imports-in-doubt.md) |
