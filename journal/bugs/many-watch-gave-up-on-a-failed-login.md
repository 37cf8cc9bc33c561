# A watch of many lists ended if its first login failed

Status: fixed. It was found by a model testing the libraries.

## How it showed

A device that started offline never showed a list.

## Cause

The credential function's failure was taken for a node's final refusal.

## Fix

It goes on trying, as a single watch does after its first list.

## Test

`apps-17`.

## Cost

None.
