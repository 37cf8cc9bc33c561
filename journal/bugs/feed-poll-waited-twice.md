# A poll of the feed failed while its first address was cut off

Status: fixed. It was found by a model testing the libraries.

## How it showed

It got `no_replica` after 35 s, though two addresses were well.

## Cause

Each attempt asked for the whole wait again.

## Fix

An attempt asks only for what is left of it.

## Test

`apps-08`.

## Cost

None.
