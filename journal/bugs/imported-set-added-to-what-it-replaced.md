# An imported set added to what it had replaced

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | Milk 5 was set to 2, and the import made it 7. An unset note showed again |
| Cause | A collection drops a removal, and empties an old set's binding |
| Fix | What the folder has had and does not show is taken |
| Test | Case `tools-09` |
| Cost | See [the design](../imports-in-doubt.md) |
