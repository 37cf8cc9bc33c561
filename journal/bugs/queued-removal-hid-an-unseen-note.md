# A removal that was queued twice took a note that no view had shown

Status: fixed before any release. It was found by a model testing the libraries.

## How it showed

Bob's note went when Ann clicked twice.

## Cause

The first removal spared the note, but the store's preview did not. So the old view looked like the store, and the second removal got the store's token.

## Fix

An edit stays bound to its view while an earlier one of its item is. The preview also keeps the texts that a removal spares.

## Test

`users-10`.

## Cost

None.
