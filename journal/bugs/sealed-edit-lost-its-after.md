# A sealed edit lost an id from its `after`

Status: fixed. It was found by a model testing the libraries.

## How it showed

Behind a round-robin balancer in a cut, nine of ten outboxes kept items that had been renamed away. With no fault, a worker that sent prepared edits out of order turned `add 5`, `set 2` into 7.

## Cause

When an earlier edit that was sent on a later one's behalf got `behind` itself, the library struck its id. The later edit then went under its own id, and took nothing.

## Fix

An id is struck only for an edit that [can never count](../order-of-unanswered-edits.md). The earlier edits are sent in one flat pass, each after those that it names. The recursion before took time exponential in a chain's length, which striking had hidden.

## Test

`apps-03`, `apps-20`, `libraries-31`.

## Cost

An edit may get `behind` until a heal, where it used to be answered wrongly.
