# An import mixed up two migrations

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | A removal that had seen milk 1 took a later add of 5 |
| Cause | Every migration uses the same dots |
| Fix | Between clusters that are not related, the folder's migrated dots get another origin. Equal amounts from one old cluster are one edit, and other amounts are in doubt |
| Test | Case `tools-03` |
| Cost | A removal leaves the other migration's amount, which is printed |
