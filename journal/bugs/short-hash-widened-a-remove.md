# A claim of one item widened a remove of another

Status: fixed. No release had it.

## Who found it

A model that tested the core through HTTP.

## How it showed

After a brief claim of `fresh fish`, a remove took an add of `frozen pork` that its session had never seen.

## Cause

The token named each recent edit whose item had the same 14-bit hash.

## Fix

A recent edit has its item's whole key, and the token compares those.

## Test

`tests/cases/ledger-04`.

## Cost

8 bytes of memory for each recent edit.
