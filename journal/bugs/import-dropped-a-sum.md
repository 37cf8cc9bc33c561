# An import dropped a sum

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | 1,121 were added, and the counter showed 1,001 |
| Cause | Any retirement in the folder, or any shared edit, kept a sum out |
| Fix | Sums come unless they are in doubt, and then the exit code says so |
| Test | Case `admin-09` |
| Cost | See [the design](../imports-in-doubt.md) |
