# A restore kept the erased text of late copies

## Who found it

A model testing the operator's tools.

## How it showed

A backup that was taken as a cut healed had late copies of erased puts, which no entry had masked yet. The restored cluster still had their text over two hours later, on its disk and in new backups. Reads did not show it.

## Cause

A restore began each shard with no untidy objects, so no leader looked at a restored list that needed an entry.

## Fix

A restore lists every object that is being erased, with no bound. A cluster that was restored before must erase such lists again.

## Test

`tests/cases/erasing-03-restore-keeps-a-late-copys-text`.

## Cost

A key in the shard's base for each of those, until it is collected.
