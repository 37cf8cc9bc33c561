# A stranded session of over 256 edits was never rescued

Status: fixed up to 10,000 edits. It was found by a model testing the libraries.

## How it showed

Its claims got `session_unreachable` until the heal.

## Cause

The log kept 256, and planning a rescue took the square of their number.

## Fix

The log keeps 10,000, a rescue indexes them by item, and 256 go at a time.
At first a rescue then never got past 1,500 old edits that every replica had, as `afterfix-52` showed. So the first rescue leaves out those over a minute old, but for the last 256, and expired ones count as progress.
A session that has read another's edit behind the cut stays stranded. Its claim must see that edit, and no node in reach nor the library has it. `forget` is the way on.

## Test

`apps-10` with `EDITS=300` and `EDITS=3000`. The conformance test of the refusal now makes 10,000 edits.

## Cost

A session that edits and never claims holds up to 10,000 edits with their tokens, about 10 MB by estimate.
