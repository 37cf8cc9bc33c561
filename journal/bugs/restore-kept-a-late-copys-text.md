# A restore kept the erased text of late copies

## Who found it

A model testing the operator's tools.

## How it showed

A backup that was taken as a cut healed had late copies of erased puts, which no entry had masked yet. The restored cluster still had their text over two hours later, on its disk and in new backups. Reads did not show it.

## Cause

A restore began each shard with no untidy objects, so no leader looked at a restored list that needed an entry.

## Fix

None yet.

## Test

`tests/cases/erasing-03-restore-keeps-a-late-copys-text`.
