# The example did not start with `--dir`

## Who found it

A model following the example's README.

## How it showed

`examples/basketline/start --dir DIR` ended with "cannot be used multiple times".

## Cause

`serve.ts` passed a `--dir` of its own. The test named its folder in `TRELLIS_DIR`.

## Fix

It passes none, and reads the caller's. `start` no longer changes folder, so a relative path means what it does to `trellis demo`.

## Test

The example's tests start it with `--dir`.

## Cost

The default folder is now in the working folder, and not the repository's root.
