# An import overlooked the steps of a folder beside a busier cluster

| | |
|---|---|
| Found by | A model testing the new import |
| How it showed | A take of 30 came back, and a won item was won again, with exit code 0 |
| Cause | The cluster passed for having all the folder's steps if it had run the one with the highest id. That may be a repeat, or from a fast clock |
| Fix | It must be known to have run each of them |
| Test | Case `afterfix-30` |
| Cost | A counter with over a few takes before the backup, and one since the restore, is in doubt |
