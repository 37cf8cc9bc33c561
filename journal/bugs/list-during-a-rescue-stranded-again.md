# A list that came during a rescue stranded the session again

Status: fixed. It was found by a model testing the libraries.

## How it showed

A claim just after `flush` got `session_unreachable`, and the next one went through.

## Cause

The rescue replaced only the tokens from before it began.

## Fix

If another has come meanwhile, it goes round again, up to three times.

## Test

`users-11`.

## Cost

The edits are then sent again.
