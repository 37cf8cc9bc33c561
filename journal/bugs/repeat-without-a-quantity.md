# A repeat that left out a quantity was refused

Status: fixed. It was found by a model testing the libraries.

## How it showed

`trellis batch` repeated a library's batch that had counted, and said `id_reused`.

## Cause

The client compared the two bodies as they were written, and only one had the default quantity.

## Fix

All three libraries fill in the default before they compare.

## Test

`devices-22`, which shows only Rust.
