# An import brought won edits of an item that the cluster held

| | |
|---|---|
| Found by | A model testing the new import |
| How it showed | With any holder in the cluster, what another claim had won in the folder came in, and was won again |
| Cause | Any live claim passed for the folder's |
| Fix | Only the same shopper's does, and only if it is not known what it won |
| Test | Case `afterfix-32` |
| Cost | None |
