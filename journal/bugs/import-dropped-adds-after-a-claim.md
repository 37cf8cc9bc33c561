# An import dropped adds that came after a claim

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | Ann won milk 5, and the 2 that were added later stayed out |
| Cause | Every agreed row of a claimed item counted as won |
| Fix | The claim's outcome says how much was won. Without it the item is named, with exit code 3 |
| Test | Case `admin-03` |
| Cost | The outcomes of each list with a claim are read |
