# An outbox did not send what a closed tab had left, and `flush` succeeded

Status: fixed. It was found by a model testing the libraries.

## How it showed

A checkout after `flush` lacked an edit that was in the store.

## Cause

The store was read only when this process wrote to it.

## Fix

It is read every second, and by `flush`.

## Test

`apps-11`, `libraries-31`.

## Cost

One read of the store each second for each open outbox, and no write.
