# Erased text stayed in a shard with 1,024 untidy lists

## Who found it

A model testing the operator's tools.

## How it showed

A put reached a cut-off node and was repeated at the majority, which erased the list. The first copy spread while the shard had no leader, and 1,100 other lists awaited a collection. Over two hours after the heal, the text of 30 lists of 30 was on all three disks and in a new backup. Reads did not show it.

## Cause

Only an entry takes the text out of a late copy. A replica asks for one if it leads when the copy comes. Otherwise the next leader's sweep of untidy objects does, but that list has room for 1,024. The rest wait for their next edit, which an erased list never gets.

## Fix

A list that is being erased and has unagreed edits is listed beyond the bound, at every replica. A restart keeps all that were listed.

An erased list with no later edit still waits for room, so its hashes can stay longer than they need to.

## Test

`tests/cases/erasing-01-text-stays-among-many-untidy-lists`.

## Cost

Each such list takes a key in memory and in its shard's base, until it is collected. No setting bounds those.
