# A second import gave back a take

| | |
|---|---|
| Found by | A model testing the new import |
| How it showed | After two restores of format 4, importing an older folder again undid a take of 100 |
| Cause | The marker of the latest imported turn was retired, and the restored shard's vector was not believed |
| Fix | It is believed for that origin, which only one object has |
| Test | Case `afterfix-36` |
| Cost | None |
