# A view hid what a queued removal spared

Status: fixed in part, before any release. It was found by a model testing the libraries.

## How it showed

A view showed milk 5. Another shopper checked out and added 3. After a queued `remove` the view showed no milk, and the next one took the 3.

## Cause

The view took the difference of the two quantities for what would stay.

## Fix

After a checkout or a fall, the view shows all of the newer quantity. If others have replaced 5 by 7 within a round, it still shows 2, and the next removal takes 7: a list does not say which adds make up a quantity.

## Test

`devices-07`.

## Cost

After another's decrease, a removed item shows until the outbox gets its next list.
