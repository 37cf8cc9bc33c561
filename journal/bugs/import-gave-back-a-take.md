# An import gave back what a take took

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | 10 were added once, and two takes got 10 each |
| Cause | A take spends no row, and only rows were looked at |
| Fix | One correcting row brings what the two counters share to the folder's value. If both have taken, the counter is left as it is and named |
| Test | Cases `tools-05` and `imports-03` |
| Cost | Exit code 3 for such a counter |
