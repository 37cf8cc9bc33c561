# Python alone got `too_large` for 400 KB of Cyrillic

Status: fixed. It was found by a model testing the libraries.

## How it showed

The other libraries sent the same batch.

## Cause

It escaped each letter in six bytes.

## Fix

It writes UTF-8.

## Test

`apps-23`.

## Cost

None.
