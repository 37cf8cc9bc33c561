# A Python call outlived its deadline

## How it showed

An answer trickled in at a byte a second. A call with a deadline of 3 s was still waiting after 30 s.

## Cause

A socket's timeout applies to each read, not to the whole answer.

## Fix

Each read of an answer waits only for what is left of the attempt's time. Looking up a node's name is still bounded only by the
system's resolver.

## Test

`tests/cases/libraries-05-python-outlives-its-deadline`.

## Cost

None that could be seen.
