# With a shared store, a view went back to before a checkout

Status: fixed. It was found by a model testing the libraries.

## How it showed

A process at a cut-off node stored its older list, and the other process showed that.

## Cause

A list was stored without regard to the one that was there.

## Fix

A list is stored only if the store still has the state that the list is known to cover. Otherwise the watch is opened again with that state's token.

## Test

`apps-19`, `libraries-31`.

## Cost

A process whose node lacks the store's state shows no news from that node.
