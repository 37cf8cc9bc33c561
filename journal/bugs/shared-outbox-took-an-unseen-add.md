# With a shared store, a queued `remove` took an add that its view never showed

Status: fixed. It was found by a model testing the libraries.

## How it showed

One process queued `add milk 5`. Another, which still showed milk 1, removed all 6.

## Cause

`after` named all of the store's earlier entries.

## Fix

An entry records which of those its view did not show. See [one truth](../outbox-has-one-truth.md).

## Test

`apps-02`, `libraries-31`.

## Cost

Until the list comes, the view only estimates what such a removal leaves.
