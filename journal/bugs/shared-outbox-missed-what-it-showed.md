# With a shared store, a queued `remove` missed what its view showed

Status: fixed. It was found by a model testing the libraries.

## How it showed

One tab queued `add 5`, and another sent it. The first tab's `set 2` then left 7.

## Cause

The entry had left the store, and the first tab's copy of it had no id to name.

## Fix

The store keeps the ids of the last 1,000 entries that a list has replaced. See [one truth](../outbox-has-one-truth.md).

## Test

`apps-01`, `libraries-31`.

## Cost

Up to 45 KB more in the store for each list.
