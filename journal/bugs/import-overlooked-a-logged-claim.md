# An import overlooked a claim that was only logged

| | |
|---|---|
| Found by | A model testing the operator's tools |
| How it showed | All nodes died just after Ann won. The followers' folders brought her milk in, with no word of her claim |
| Cause | A host with no peers takes no entry that it does not know to be committed |
| Fix | Such entries are applied to a second copy, which counts unless a later turn is known |
| Test | Case `admin-07` |
| Cost | An operation that never ran may count as having run, if no later folder came first |
