# An older folder brought back what was bought or won

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | Bob won the milk that Ann had bought, once a lagging node's folder was imported |
| Cause | Dots that stayed out counted as seen only if some row came too. In the other order nothing took the milk back |
| Fix | Every dot counts as seen, and a newer folder takes what it has bought, or what its claim won of an earlier import |
| Test | Cases `tools-01` and `imports-03` |
| Cost | What a checkout bought now leaves the list, also if the backup had it |
