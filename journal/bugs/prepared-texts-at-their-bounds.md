# Prepared texts were too long, unreadable for older libraries, or counted though refused

Status: fixed. It was found by a model testing the libraries.

## How it showed

Behind 600 calls of one item a text took 12.7 MB. Behind over 1,000, `prepare` was refused and still counted. After 6,000 concurrent answers, no node took the text. The libraries of format 4 refused any text that carried a call.

## Cause

Each carried call named all before it. `prepare` adopted its edit before it built the text. It cannot have tokens joined. The calls were in a new field, `earlier`.

## Fix

A carried call refers to the ids that an earlier one names. Leaving them out was weighed, but a removal takes only what it names itself.
`prepare` adopts last. An edit that leaves its session with over about 256 KiB of tokens has them joined before it returns, and `prepare` refuses a text that would not fit.
The calls are now parts of the text's token, which older libraries pass on and nodes skip. Texts with `earlier` are still read.

## Test

`afterfix-98`, `afterfix-91`, `devices-09`, `afterfix-54` and `replays-04`.

## Cost

The last calls of a burst of a thousand wait for a join. An older node still refuses such a text from an older library.
