# `trellis checkout` in doubt named no round

## Who found it

A model reading the command line.

## How it showed

Without `--round` the command reads the round itself. In doubt it said to send the id again, but `--id` needs `--round`, and the list may show the next one by then.

## Cause

The advice came from the library's error, which knows only the id.

## Fix

The message ends with `add --round N`, and `--json` has `round`.

## Test

`a_checkout_in_doubt_names_the_round_that_settles_it` in `crates/cli/tests/end_to_end/verbs.rs`.

## Cost

None.
