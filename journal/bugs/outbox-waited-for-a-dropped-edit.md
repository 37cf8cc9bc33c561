# An outbox waited for an edit whose body it had dropped

Status: fixed before any release. It was found by a model testing the libraries.

## How it showed

A `remove` from an older view named an add that only a dead node had. After a restart nothing left the device.

## Cause

A newer list had replaced that add, and the store kept only its id.

## Fix

An edit that names such entries puts them back into the store, from its view, until the next list.

## Test

`users-02`.

## Cost

The store is longer meanwhile.
