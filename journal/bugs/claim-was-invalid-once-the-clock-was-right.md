# A claim was invalid just after the device's clock was put right

Status: fixed. It was found by a model testing the libraries.

## How it showed

A device was two hours slow, and was then put right. Its next claim was refused with `invalid`.

## Cause

The old correction dated the id ahead. The refusal itself ended that correction, so all clocks agreed, and the library did not doubt the id.

## Fix

After `invalid`, an id of the library's own is replaced whenever it would now get another time.

## Test

`shoppers-06`, in Python only.
